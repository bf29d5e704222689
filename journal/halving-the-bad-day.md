# Halving the bad day

## The questions

They were written down before any machine was taken. One machine cannot hold 100,000 hosts beside keepers with cores of their own, or cut their power.

1. No fix since 89479f2f has run with 100,000 hosts. What do the fixes cost at that size, and where does a keeper's time go in each stage? No earlier profile covers the second votes or the tail.
2. Do the five epochs of faults now end with every keeper serving, and with no more pay lost than the faults last? Do they with a listed backup, and does a sixth with a liar that leads beside a lost site?
3. After the work on speed, how long do the bad day and a calm day take beside 89479f2f, on the same machines?

## Own arithmetic for signatures

[A patch](../experiments/batch-signatures) checks batches of signatures in 780 lines of our own curve arithmetic, in AVX-512. On a processor that has it, a batch of 128 took 1.27 ms against the library's 3.41, and one of 32 took 0.40 against 0.90. Batches under 8 were slower.

It was on main for half an hour, and we took it out. Signatures were 3% of a keeper's CPU on the bad day, so it gains 2%, and perhaps 0.3 s of the seal. For that, new code would decide whose word counts, keepers with different processors would run different code, and CI has no processor that can run it.
