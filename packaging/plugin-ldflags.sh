#!/bin/sh
# Prints the linker flags of the CNI plugins, which select the entry point of internal/platform/priority.
case $(go env GOARCH) in
amd64 | arm64) echo "-E ringlet/internal/platform/priority.startProcess" ;;
esac
