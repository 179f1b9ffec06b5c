#!/usr/bin/env bash
# Runs the checks of checks.txt with Spin, in parallel.
#
#   check.sh                                   runs every check
#   check.sh PATTERN                           runs the lines that match the regular expression
#   check.sh CONFIGURATION RULE TARGET RESULT  runs one check, listed or not
#
# RULE is the rule to remove, two rules as FIRST+SECOND, or "none".
# JOB_COUNT limits the concurrent searches (default: the core count).
# With TRACE=1, a search that reaches its target prints the execution.
set -euo pipefail

model_directory=$(cd "$(dirname "$0")" && pwd)
readonly model_directory
readonly memory_limit_megabytes=2048 depth_limit=10000 hash_table_bits=23

# Prints "reachable", "unreachable" or "incomplete" for the verifier's output in $1.
# A search that hit a limit, or failed any other assertion, is incomplete.
classify_output() {
	if grep -q 'assertion violated.*is_target_reached' "$1"; then
		echo reachable
	elif grep -q 'errors: 0$' "$1" && grep -q '^Full statespace search' "$1" &&
		! grep -Eq 'Search not completed|too small|MEMLIM|out of memory' "$1"; then
		echo unreachable
	else
		echo incomplete
	fi
}

run_check() {
	local configuration=$1 rule=$2 target=$3 expected=$4 actual=incomplete verdict=ok
	local definitions=("-DREMOVED_RULE=${rule%%+*}" "-DSECOND_REMOVED_RULE=${rule#*+}" "-DTARGET=$target")
	local source="configurations/$configuration.pml"
	build_directory=$(mktemp -d)
	trap 'rm -rf "$build_directory"' EXIT
	cp -R "$model_directory/." "$build_directory"
	cd "$build_directory"
	# -o2 keeps write-only variables in the state. -E permits states without a successor, since runs are bounded.
	if {
		spin "${definitions[@]}" -o2 -a "$source" &&
			"${CC:-cc}" -O1 -w -DSAFETY -DNOREDUCE -DNOFAIR "-DMEMLIM=$memory_limit_megabytes" -o pan pan.c &&
			./pan -E -n "-m$depth_limit" "-w$hash_table_bits"
	} >output 2>&1; then
		actual=$(classify_output output)
	fi
	[[ $actual == "$expected" ]] || verdict=FAIL
	printf '%-4s %-18s %-44s %-19s %-11s %s\n' "$verdict" "$configuration" "$rule" "$target" "$actual" \
		"$(awk -v seconds="$SECONDS" '/states, stored/ { states = $1 } /total actual memory/ { megabytes = $1 }
			END { printf "%9d states %5d MB %4d s", states, megabytes, seconds }' output)"
	if [[ $actual == incomplete ]]; then
		head -n 30 output >&2
	elif [[ $actual == reachable && ${TRACE:-} == 1 ]]; then
		spin "${definitions[@]}" -o2 -k "$configuration.pml.trail" -p -g "$source"
	fi
	[[ $verdict == ok ]]
}

require_check_for_each_rule() {
	local rule
	for rule in $(grep -rhoE --include='*.pml' 'IS_(ENFORCED|WRITE_COMPLETE)\([a-z]+_[a-z_]+' "$model_directory" | cut -d '(' -f 2 | sort -u); do
		if ! grep -Eq "^[a-z-]+ +$rule " "$model_directory/checks.txt"; then
			echo "no line of checks.txt removes the rule $rule" >&2
			return 1
		fi
	done
}

run_matching_checks() {
	local checks
	require_check_for_each_rule
	if ! checks=$(grep -Ev '^[[:space:]]*(#|$)' "$model_directory/checks.txt" | tr -d '\r' | grep -E -- "$1"); then
		echo "no line of checks.txt matches '$1'" >&2
		return 2
	fi
	if ! xargs -n 4 -P "${JOB_COUNT:-$(nproc)}" "$model_directory/check.sh" <<<"$checks"; then
		echo "at least one model check failed; see the lines marked FAIL" >&2
		return 1
	fi
	echo "$(wc -l <<<"$checks") model checks passed in $SECONDS s"
}

for program in spin "${CC:-cc}"; do
	if ! command -v "$program" >/dev/null; then
		echo "the model checks need $program; on Debian, install the packages spin and gcc" >&2
		exit 2
	fi
done

case $# in
0 | 1) run_matching_checks "${1:-.}" ;;
4) run_check "$@" ;;
*)
	echo "usage: $0 [PATTERN] | CONFIGURATION RULE TARGET reachable|unreachable" >&2
	exit 2
	;;
esac
