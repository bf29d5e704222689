# Bug 29c: a module of 8 KB took a minute to compile

**Found by** a model's independent test of hosts and modules.

**How it showed.** 780 nested loops, with 200 values used in the innermost, compiled in 34 to 70 s on shared cores. 4,000 locals set inside 205 nested `if`s took 11 s and 960 MB.
The documents promised 2 s and 300 MB.

**Cause.** The limit on complexity is linear in locals times branches, and wazero's work is not. Loops within loops cost it most.

**Fix.** A new module must also keep within limits on locals, nesting and *merges*, in which a branch counts once more for each loop around it (`meter/effort.go`). `puzzle check`,
`init` and `params` apply them, and so does a keeper before it logs an order. They are no rule of the record: a module that a network stores already still loads, or its
epochs could be neither settled nor audited.

**Tests.** `TestANewModuleThatIsSlowToCompileIsRefusedButAStoredOneLoads` and `TestKeepersLogNoModuleThatIsNotValidOrIsSlowToCompile`. `BenchmarkLoadAtTheLimits` times the hardest known shapes.
On a busy machine the slowest of 17 took 1.96 s. The one that allocates most, 545 MB in all, had a peak of 243 MB.

**Cost.** Some modules that were taken before are refused, with advice to split functions or inline less. A stored one compiles as slowly as ever. The limits rest on the shapes that were tried, and are no proof.
