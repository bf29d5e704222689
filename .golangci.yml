version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - errorlint
    - funlen
    - gocognit
    - gocritic
    - misspell
    - nilerr
    - nolintlint
    - revive
    - unconvert
    - unparam
  settings:
    funlen:
      lines: 90
      statements: 60
    gocognit:
      min-complexity: 30
  exclusions:
    generated: strict
    presets:
      - std-error-handling
    rules:
      # The schema documents each call of the API, so its handler need not.
      - linters: [revive]
        text: exported method .* should have comment
        source: '\*pb\.\w+Request\b'
formatters:
  enable:
    - gofmt
