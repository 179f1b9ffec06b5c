#!/bin/sh
# The chart's fence hook. It reports the machines that report-terminated.sh has recorded.
exec ringlet-kubernetes fence-hook
