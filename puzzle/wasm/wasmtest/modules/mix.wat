;; A small, sound benchmark. Cost is rounds of mixing.
;; It traps on the unit whose number is at address 16, which is no unit until a test changes it.
(module
  (memory (export "memory") 1)
  (data (i32.const 16) "trap on:")
  (func $mix (param $state i64) (param $word i64) (result i64)
    (local.set $state (i64.mul (i64.xor (local.get $state) (local.get $word)) (i64.const 0x9e3779b97f4a7c15)))
    (i64.xor (local.get $state) (i64.shr_u (local.get $state) (i64.const 32))))
  (func (export "unit") (param $a i64) (param $b i64) (param $c i64) (param $d i64) (param $index i64) (param $cost i32) (result i32)
    (local $state i64)
    (if (i64.eq (local.get $index) (i64.load (i32.const 16))) (then unreachable))
    (local.set $state
      (call $mix (call $mix (call $mix (call $mix (call $mix (i64.const 1)
        (local.get $a)) (local.get $b)) (local.get $c)) (local.get $d)) (local.get $index)))
    (loop $round
      (local.set $state (call $mix (local.get $state) (i64.extend_i32_u (local.get $cost))))
      (br_if $round (local.tee $cost (i32.sub (local.get $cost) (i32.const 1)))))
    (i64.store (i32.const 0) (local.get $state))
    (i64.store (i32.const 8) (call $mix (local.get $state) (local.get $index)))
    (i32.const 0)))
