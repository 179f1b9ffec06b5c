export CGO_ENABLED := 0

.PHONY: build test lint clean

# Builds ringlet, ringlet-ipam and ringlet-testbed into bin/.
build:
	go build -trimpath -o bin/ ./cmd/...

test:
	go test ./...

lint:
	go build ./...
	go vet ./...
	golangci-lint run ./...

clean:
	rm -rf bin dist

include $(wildcard make/*.mk)
