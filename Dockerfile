# docs/kubernetes.md says how to build and run this image.

# Give these for a mirror. .ci/image gives images that it makes itself.
ARG BUILDER=docker.io/library/golang:1.26
ARG BASE=docker.io/library/debian:bookworm-slim

FROM $BUILDER AS build
WORKDIR /spur
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-s -w" -o /usr/local/bin/spur ./cmd/spur

FROM $BASE
LABEL org.opencontainers.image.title=spur org.opencontainers.image.version=0.8.0 org.opencontainers.image.licenses=Apache-2.0
# git reads repositories and ssh reaches them; tini reaps the helpers that outlive them.
RUN apt-get update \
 && apt-get install -y --no-install-recommends ca-certificates git openssh-client tini \
 && rm -rf /var/lib/apt/lists/* \
 && groupadd --gid 10001 spur \
 && useradd --uid 10001 --gid 10001 --create-home --home-dir /data spur
COPY --from=build /usr/local/bin/spur /usr/local/bin/spur
# Kubernetes can only tell from a number that the user isn't root.
USER 10001:10001
# The data of `spur up` is in /data/.local/share/spur.
ENV HOME=/data
VOLUME /data
EXPOSE 7070
ENTRYPOINT ["tini", "-s", "--", "spur"]
# A container's loopback can't be published, so the public port listens on all of its addresses.
CMD ["up", "--listen", "0.0.0.0:7070"]
