;; Every unit traps.
(module
  (memory (export "memory") 1)
  (func (export "unit") (param i64 i64 i64 i64 i64 i32) (result i32)
    unreachable))
