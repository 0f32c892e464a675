version: "2"

run:
  tests: true
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - durationcheck
    - forbidigo
    - misspell
    - nolintlint
    - unconvert
    - wastedassign
  settings:
    errcheck:
      # A failed write to the terminal, or to a buffer that reports it later, leaves nothing to do.
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    forbidigo:
      forbid:
        - pattern: ^fmt\.Print(f|ln)?$
          msg: print to stdout, whose failure fails the command
    nolintlint:
      require-explanation: true
      require-specific: true

  exclusions:
    rules:
      - linters: [forbidigo]
        path-except: ^cmd/quorate/

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
