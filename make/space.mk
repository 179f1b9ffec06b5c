.PHONY: simulate-ring-week

# Ring size over a simulated week of the fleet workload, at 1/16 scale.
simulate-ring-week:
	GOGC=400 go run ./tools/simulate-space -preset week -hosts 113
