version: v2
plugins:
  - local: protoc-gen-go
    out: internal/lab/history
    opt: paths=source_relative
