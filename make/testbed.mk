.PHONY: demo bench-fleet

# A three-site cluster through uneven load, a split and a crash. Needs no root.
demo: build
	bin/ringlet-testbed demo

# One fleet benchmark, for example: make bench-fleet PRESET=herd-1s BENCH_FLAGS='--hosts 300'
PRESET ?= fleet
bench-fleet: build
	bin/ringlet-testbed bench $(PRESET) $(BENCH_FLAGS)
