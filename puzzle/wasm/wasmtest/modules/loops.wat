;; Every unit loops for ever.
(module
  (memory (export "memory") 1)
  (func (export "unit") (param i64 i64 i64 i64 i64 i32) (result i32)
    (loop $again (drop (i64.add (local.get 0) (local.get 1))) (drop (i64.add (local.get 2) (local.get 3))) (br $again))
    (i32.const 0)))
