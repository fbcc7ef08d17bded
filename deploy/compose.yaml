# Spur on one machine: SOURCES=~/src docker compose -f deploy/compose.yaml up
name: spur

services:
  spur:
    image: spur:0.8.0
    build: ..
    command: [up, --listen, "0.0.0.0:7070", /src]
    ports: ["127.0.0.1:7070:7070"]
    volumes:
      - data:/data
      - type: bind
        source: ${SOURCES:?set it to the folder that has your repositories}
        target: /src
        read_only: true
    healthcheck:
      test: [CMD, spur, status]
      start_period: 2m
    restart: unless-stopped
    # spur up stops its roles in order, and gives each 15 s.
    stop_grace_period: 90s

volumes:
  data:
