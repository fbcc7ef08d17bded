version: "2"
run:
  build-tags: [integration, stress]
linters:
  default: standard
  enable: [bodyclose, errorlint, gocritic, misspell, nilerr, revive, unconvert, unparam]
  exclusions:
    generated: lax
    presets: [std-error-handling, common-false-positives]
formatters:
  enable: [gofmt, goimports]
