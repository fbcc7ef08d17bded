# docker build -t spur .
# docker run -p 127.0.0.1:7070:7070 -v spur:/data -v ~/src:/src:ro spur up --listen 0.0.0.0:7070 /src

FROM golang:1.26 AS build
WORKDIR /spur
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION=dev
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-s -w -X github.com/spur-search/spur/internal/base/release.linked=$VERSION" -o /usr/local/bin/spur ./cmd/spur

FROM debian:stable-slim
# git reads repositories and ssh reaches them; tini reaps the helpers that outlive them.
RUN apt-get update \
 && apt-get install -y --no-install-recommends ca-certificates git openssh-client tini \
 && rm -rf /var/lib/apt/lists/* \
 && useradd --uid 10001 --create-home --home-dir /data spur
COPY --from=build /usr/local/bin/spur /usr/local/bin/spur
USER spur
# The data is in /data/.local/share/spur.
VOLUME /data
EXPOSE 7070
ENTRYPOINT ["tini", "--", "spur"]
# A container's loopback can't be published, so the public port listens on all of its addresses.
CMD ["up", "--listen", "0.0.0.0:7070"]
