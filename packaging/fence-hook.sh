#!/bin/sh
# A fence hook that reports the machines that your inventory lists as destroyed.
# `ringlet fence-hook --help` describes the list.
exec ringlet fence-hook "${DESTROYED_MACHINES_FILE:-/etc/ringlet/destroyed-machines}"
