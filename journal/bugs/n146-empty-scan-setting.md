# N146: an empty `scan` turns the gate off

A model acting as a tester found it. With `scan = ""`, a released address was reused while its container had it.

## Cause

The daemon's zero configuration, which tests use, means off.

## Fix

The flag turns an empty value into the default.

## Tests

`TestEmptyScanSettingSelectsTheDefault`.

## Cost

None.
