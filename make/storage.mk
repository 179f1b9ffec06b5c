STORAGE_FUZZ_TIME ?= 1m

.PHONY: bench-storage fuzz-storage

bench-storage: ## Time the write-ahead log on the disk that holds TMPDIR
	go test ./internal/platform/storage -run '^$$' -bench . -count 3

fuzz-storage: ## Fuzz the parsers of the state file, the mirror and the location record
	go test ./internal/platform/storage -run '^$$' -fuzz FuzzParseMirror -fuzztime $(STORAGE_FUZZ_TIME)
	go test ./internal/platform/storage/statedir -run '^$$' -fuzz FuzzParseRecord -fuzztime $(STORAGE_FUZZ_TIME)
	for target in FuzzParse FuzzDamagedFile FuzzVisitEntries; do \
		go test ./internal/platform/storage/logformat -run '^$$' -fuzz $$target -fuzztime $(STORAGE_FUZZ_TIME) || exit; \
	done
