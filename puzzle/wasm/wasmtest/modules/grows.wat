;; It grows its memory until it is refused, and writes to every page.
;; The output is its pages, and the sum of what it found in them before.
(module
  (memory (export "memory") 1)
  (func (export "unit") (param i64 i64 i64 i64 i64 i32) (result i32)
    (local $page i32) (local $found i32)
    (block $refused
      (loop $again
        (br_if $refused (i32.lt_s (local.tee $page (memory.grow (i32.const 1))) (i32.const 0)))
        (local.set $page (i32.shl (local.get $page) (i32.const 16)))
        (local.set $found (i32.add (local.get $found) (i32.load (local.get $page))))
        (i32.store (local.get $page) (i32.const 1))
        (br $again)))
    (i32.store (i32.const 0) (memory.size))
    (i32.store (i32.const 4) (local.get $found))
    (i32.const 0)))
