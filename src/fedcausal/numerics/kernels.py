"""numba compilation with a disk cache that many processes share. See journal/kernel-cache.md."""

import inspect
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import llvmlite.binding as llvm
import numba
from numba.core.compiler_lock import global_compiler_lock

from fedcausal.numerics.kernel_cache import create_entry_directory, hash_sources, open_entry
from fedcausal.numerics.precompilation import start_precompilation
from fedcausal.runtime.garbage_collection import reduce_collection_frequency
from fedcausal.runtime.interrupts import reraise_interrupts

# The instruction sets that numba compiles for, such as "+avx2,-avx512bw".
CPU_FEATURES: str = (
    llvm.get_host_cpu_features().flatten() if numba.config.CPU_FEATURES is None else numba.config.CPU_FEATURES
)
_TARGET = (numba.__version__, sys.version, numba.config.CPU_NAME or llvm.get_host_cpu_name(), CPU_FEATURES)


def compile_cached(**options: object) -> Callable[[Callable[..., Any]], Any]:
    """Return `numba.njit(cache=True, nogil=True, **options)`, with three more guarantees.

    One process compiles a kernel while the others wait. No kernel outlives a change to a module that its
    own module imports. A damaged cache file is replaced.
    """

    def compile_function(function: Callable[..., Any]) -> Any:
        kernel = numba.njit(no_cfunc_wrapper=True, **({"nogil": True} | options))(function)
        path, compile_with_numba = Path(inspect.getfile(function)).absolute(), kernel.compile
        # Hashed on import, because an upgrade may replace the files before the kernel's first call.
        source_hash = hash_sources(path, function.__module__)
        kernel_name = f"{function.__module__}:{function.__name__}"

        # The cycle collector would take a quarter of the compiler's time.
        @global_compiler_lock
        @reduce_collection_frequency()
        @reraise_interrupts()
        def compile_signature(signature: object) -> object:
            if signature in kernel.signatures:
                return compile_with_numba(signature)
            variant = repr((signature, sorted(options.items()), _TARGET))
            directory = create_entry_directory(path, function.__name__, source_hash, variant)
            if directory is None:
                return compile_with_numba(signature)
            with open_entry(directory, lambda: start_precompilation(kernel_name)):
                try:
                    _enable_caching(kernel, directory)
                    return compile_with_numba(signature)
                except OSError:
                    # The disk is full. numba has kept the kernel that it could not store.
                    return compile_with_numba(signature)

        kernel.compile = compile_signature
        return kernel

    return compile_function


def _enable_caching(kernel: Any, directory: Path) -> None:
    default_directory, numba.config.CACHE_DIR = numba.config.CACHE_DIR, str(directory)
    try:
        kernel.enable_caching()
    finally:
        numba.config.CACHE_DIR = default_directory
