;; It nests cost calls through its table, twice over. Its own frame is 80, and each of those is 79.
(module
  (memory (export "memory") 1)
  (data (i32.const 0) "returned")
  (table 2 funcref)
  (elem (i32.const 1) $descend)
  (func $descend (param $left i32)
    (if (local.tee $left (i32.sub (local.get $left) (i32.const 1)))
      (then (call_indirect (param i32) (local.get $left) (i32.const 1)) nop nop nop nop)))
  (func (export "unit") (param i64 i64 i64 i64) (param $index i64) (param $cost i32) (result i32)
    (call $descend (local.get $cost))
    (call $descend (local.get $cost))
    nop nop nop nop
    (i32.const 0)))
