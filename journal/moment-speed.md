# Speed of the site's pass and of the test kernel

All figures are from a 32-vCPU machine that other jobs kept at a load of 30 to 60, so they are CPU times where possible.

## The test kernel

A test with three conditioners is about 3,000 multiply-adds in each stratum, or 0.1 microseconds at full vector width.

| Version | Microseconds for a stratum: 0, 2 and 4 conditioners | Cold compilation |
|---|---|---|
| Scalar loops, one stratum at a time (77fdd96) | 1.6, 3.1, 5.6 | 20 s |
| 16 lanes (0ec925f) | 0.9, 1.5, 2.4 | 13 s |

Those are for `homogeneous`, where a test has 4 to 7 strata. The scalar loops were 2 to 8 iterations long, so numba's
vectorizer never ran, and each call copied some 200 words of array descriptors. `citest/lanes.py` adds a vector type
to numba; the kernel reads like scalar code and runs 16 (test, stratum) jobs at once. We rejected the site as the
innermost array axis: it pads every absent variable, and does nothing for a single site, where lanes gave 2.6 to 1.2
microseconds at two conditioners.

| Further change | Gain by itself |
|---|---|
| Forced inlining of subroutines | 13.7 to 9.0 microseconds for a test over 20 strata with no conditioner; 17.6 to 14.9 with two; none with four. About 2.5 s more compilation |
| A batch's NumPy work done once, not in each of the threads' calls | On 32 threads: 268,000 to 708,000 tests a second with no conditioner, and 159,000 to 377,000 with two |

In a variant with the arithmetic removed, gathering the covariances and combining took 35% to 60% of the time. That is the
next bottleneck. Lanes use float32; the effects agreed with the scalar float64 kernel to 5e-5 in nine tests of ten.

A lane's result does not depend on its neighbours: padding adds exact zeros, and no operation is fused or reordered.
Logarithms are a fixed series, because `libm` differs between CPUs.

## The site's pass

These versions used float32 syrk, about 110 GFLOP/s on a core here. An [integer kernel](integer-gram.md) later replaced it.

| Version | Result |
|---|---|
| One variable on each thread, one column in each call | A site of 50 million rows used 1.4 of 8 cores. Passing the interpreter lock takes about 35 microseconds on these virtual machines, as long as coding a column |
| Blocks on threads, two calls for each column (f5f37a7) | 56% to 60% of syrk's rate at 868 features |
| 16 columns in a call (a9f03b3) | 66% at 809 features and 50 million rows, on 7.3 of 8 cores |

Calling `ssyrk` directly, without NumPy's copy to the other triangle, was about 10% faster in a microbenchmark.
SciPy's wrapper would need replacing by a raw function pointer to run on threads, so it is not used. Chunks of 1,024
and 4,096 rows were slower than 2,048.
