# Never built by the project's tests: see deploy/README.md.
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
# H3 is a C library. Linking statically frees the binary from the build image's libc.
RUN go build -trimpath -tags netgo,osusergo -ldflags '-extldflags -static' -o /twinsurge ./cmd/twinsurge \
 && mkdir /data /skeleton && mkdir -m 1777 /skeleton/tmp

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build --chown=7600:7600 /data /var/lib/twinsurge
# `twinsurge send` keeps a long pipe, or a large replay that it has to sort, in /tmp.
COPY --from=build /skeleton /
COPY --from=build /twinsurge /twinsurge
USER 7600:7600
EXPOSE 7600 7601 7602 7603
ENTRYPOINT ["/twinsurge"]
