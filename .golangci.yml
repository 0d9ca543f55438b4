version: "2"
run:
  build-tags: [external, crashpoints, faults, troubles, prebuild]
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, misspell, modernize, nilerr, unconvert, wastedassign]
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
