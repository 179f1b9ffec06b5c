.PHONY: campaign mutations simulate-week simulate-scale

FIRST_SEED ?= 1
SEED_COUNT ?= 1000000

# Runs random fault schedules on all cores. Give each machine its own FIRST_SEED to shard it.
# The profile of 300 schedules guides the compiler; see journal/campaign-speed.md.
campaign:
	mkdir -p tmp
	GOGC=1600 go test -run '^$$' -bench Schedule -benchtime 300x -o tmp/schedule.test -cpuprofile tmp/schedule.pprof ./internal/testing/simulator/schedule
	go run -pgo tmp/schedule.pprof ./tools/simulate campaign --counters --first-seed $(FIRST_SEED) --count $(SEED_COUNT)

# Removes each safety rule in turn, and fails unless the simulator reports a violation.
mutations:
	go run ./tools/simulate mutate

simulate-week:
	go run ./tools/simulate week

simulate-scale:
	for hosts in 1800 5000 10000; do go run ./tools/simulate-space -preset fleet-split -fill 0.3 -hosts $$hosts; done
