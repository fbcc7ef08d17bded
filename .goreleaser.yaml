# goreleaser release --snapshot --clean writes the archives to dist/.
version: 2
project_name: spur

builds:
  - main: ./cmd/spur
    env: [CGO_ENABLED=0]
    goos: [linux, darwin]
    goarch: [amd64, arm64]
    flags: [-trimpath]
    ldflags: ["-s -w -X github.com/spur-search/spur/internal/base/release.linked={{ .Version }}"]
    mod_timestamp: "{{ .CommitTimestamp }}"

archives:
  - formats: [tar.gz]
    wrap_in_directory: true
    files:
      - LICENSE
      - README.md
      - CHANGELOG.md
      - docs
      - deploy
      - {src: internal/web/assets/prism/LICENSE, dst: licenses/prism}

checksum:
  name_template: checksums.txt

git:
  # It marks the commit that measurements compare with, and is no version.
  ignore_tags: [baseline]

snapshot:
  version_template: "{{ incpatch .Version }}-dev.{{ .ShortCommit }}"

changelog:
  disable: true
