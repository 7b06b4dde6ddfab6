"""numba options for the test kernels. None uses `fastmath`, which would make results depend on the CPU."""

from numba import njit

# A kernel allocates nothing. Without reference counting, threads do not contend for shared arrays' counters.
compile_kernel = njit(cache=True, nogil=True, error_model="numpy", _nrt=False)
# For a function that only kernels call. It is cached with its callers, and wrappers for Python would take
# most of its compilation time.
compile_subroutine = njit(error_model="numpy", _nrt=False, no_cpython_wrapper=True, no_cfunc_wrapper=True)
