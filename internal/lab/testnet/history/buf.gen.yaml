version: v2
plugins:
  - local: protoc-gen-go
    out: internal/lab/testnet/history
    opt: paths=source_relative
