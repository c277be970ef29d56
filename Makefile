.PHONY: build test generate

build:
	go build -trimpath -o bin/twinsurge ./cmd/twinsurge

test:
	go test ./...

generate:
	cd tools && go run ./protogen
