version: v2
plugins:
  - local: protoc-gen-go
    out: internal/keeper/epochs
    opt: paths=source_relative
