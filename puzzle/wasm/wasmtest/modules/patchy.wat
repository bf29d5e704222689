;; A benchmark that traps on one unit in 64, and is otherwise sound.
(module
  (memory (export "memory") 1)
  (func $mix (param $state i64) (param $word i64) (result i64)
    (local.set $state (i64.mul (i64.add (local.get $state) (local.get $word)) (i64.const 0x9e3779b97f4a7c15)))
    (i64.xor (local.get $state) (i64.shr_u (local.get $state) (i64.const 32))))
  (func (export "unit") (param i64 i64 i64 i64) (param $index i64) (param $cost i32) (result i32)
    (if (i64.eq (i64.and (local.get $index) (i64.const 63)) (i64.const 5)) (then unreachable))
    (i64.store (i32.const 0)
      (call $mix (call $mix (call $mix (call $mix (local.get $index) (local.get 0)) (local.get 1)) (local.get 2)) (local.get 3)))
    (i32.const 0)))
