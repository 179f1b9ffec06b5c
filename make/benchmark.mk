BENCHMARK_FLAGS ?=

.PHONY: benchmark build-benchmark lint-benchmark

benchmark: build-benchmark ## Time the local path beside its floors, host-local and etcd
	bin/benchmark-local $(BENCHMARK_FLAGS)

build-benchmark: build
	go build -trimpath -o bin/ ./tools/benchmark-local/...
	go build -C tools/etcd-allocator -trimpath -o $(CURDIR)/bin/ .

lint: lint-benchmark

# tools/etcd-allocator is a separate module, which ./... does not match.
lint-benchmark:
	cd tools/etcd-allocator && go vet . && golangci-lint run --allow-parallel-runners .
