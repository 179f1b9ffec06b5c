#!/bin/sh
# Example fence hook. It requires jq.
#
# Standard input lists the unreachable hosts. The hook prints the identity of each
# one whose machine ID is in a file that the inventory system writes, one ID on
# each line. An ID belongs there only when the machine will never run again:
# listing a machine that is merely unreachable or powered off causes duplicate
# addresses. A missing file is an error, and an error is no evidence.
exec jq --raw-output --rawfile destroyed "${DESTROYED_MACHINES_FILE:-/etc/ringlet/destroyed-machines}" '
	($destroyed | ltrimstr("\ufeff") | ascii_downcase | split("\n") | map(gsub("^\\s+|\\s+$"; "")) - [""]) as $machine_ids
	| .hosts[]
	| select(.machine_id | ascii_downcase | IN($machine_ids[]))
	| .id'
