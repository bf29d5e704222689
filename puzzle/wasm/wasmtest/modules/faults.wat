;; Units 0 to 6 each fail in another way. The others return the last address that fits.
(module
  (memory (export "memory") 1 2)
  (data (i32.const 65520) "the last address")
  (table 2 funcref)
  (elem (i32.const 0) $nothing)
  (func $nothing)
  (func (export "unit") (param i64 i64 i64 i64) (param $index i64) (param $cost i32) (result i32)
    (block (block (block (block (block (block (block (block
      (br_table 0 1 2 3 4 5 6 7 (i32.wrap_i64 (local.get $index))))
      (drop (i32.div_u (local.get $cost) (i32.const 0))) (return (i32.const 65520)))
      (drop (i32.load (i32.const 65533))) (return (i32.const 65520)))
      (drop (i32.trunc_f32_s (f32.const nan))) (return (i32.const 65520)))
      (call_indirect (i32.const 1)) (return (i32.const 65520)))
      (return (call_indirect (result i32) (i32.const 0))))
      (if (i32.lt_s (memory.grow (i32.const 2)) (i32.const 0)) (then unreachable)) (return (i32.const 65520)))
      (return (i32.const 65521)))
    (i32.const 65520)))
