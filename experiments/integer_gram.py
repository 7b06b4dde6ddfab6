"""Variants of the int16 Gram kernel: python experiments/integer_gram.py. See journal/integer-gram.md.

Prints the least seconds of five runs for 901 features and 100,000 records. Only the timing is meaningful.
"""

import time

import numba
import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from fedcausal.site.queries.panels import _SUMS, _TOTALS, _WORDS, _multiply_pairs, _select_elements


def emit_rows(builder, rows, columns, pair_count, totals, indices, variant):
    def load_row(pair_index, index):
        pairs = builder.bitcast(builder.gep(rows, [pair_index]), _SUMS.element.as_pointer())
        pair = builder.load(builder.gep(pairs, [cgutils.int32_t(index)]))
        vector = builder.insert_element(ir.Constant(_SUMS, None), pair, cgutils.int32_t(0))
        return builder.bitcast(_select_elements(builder, vector, [0] * 16), _WORDS)

    sums = [cgutils.alloca_once_value(builder, ir.Constant(_SUMS, None)) for _ in indices]
    step = 2 if variant in ("winograd", "unrolled") else 1
    with cgutils.for_range_slice(builder, cgutils.intp_t(0), pair_count, cgutils.intp_t(step)) as (first, _):
        pair_indices = [builder.add(first, cgutils.intp_t(offset)) for offset in range(step)]
        if variant == "winograd":
            words = [builder.load(builder.gep(columns, [index]), align=4) for index in pair_indices]
            for index, pointer in zip(indices, sums, strict=True):
                factors = [builder.add(load_row(pair_indices[k], index), words[1 - k]) for k in range(2)]
                builder.store(builder.add(builder.load(pointer), _multiply_pairs(builder, *factors)), pointer)
        for pair_index in pair_indices if variant != "winograd" else ():
            words = builder.load(builder.gep(columns, [pair_index]), align=4)
            for index, pointer in zip(indices, sums, strict=True):
                products = _multiply_pairs(builder, load_row(pair_index, index), words)
                builder.store(builder.add(builder.load(pointer), products), pointer)
        if variant == "prefetch" and 15 in indices:
            address = builder.bitcast(
                builder.gep(columns, [builder.add(first, pair_count)]), cgutils.voidptr_t
            )
            function_type = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, *[cgutils.int32_t] * 3])
            function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
            builder.call(function, [address, *map(cgutils.int32_t, (0, 2, 1))])
    for index, pointer in zip(indices, sums, strict=True):
        target, total = builder.gep(totals, [cgutils.int32_t(index)]), builder.load(pointer)
        total = total if variant == "int32" else builder.sext(total, _TOTALS)
        builder.store(builder.add(builder.load(target, align=4), total), target, align=4)


def create_kernel(group_count, variant):
    @intrinsic
    def add_tile(typing_context, row_panel, column_panel, pair_count, tile):
        def generate(context, builder, signature, arguments):
            rows, columns, totals = (
                builder.bitcast(
                    context.make_array(signature.args[index])(context, builder, arguments[index]).data,
                    element_type.as_pointer(),
                )
                for index, element_type in (
                    (0, _SUMS),
                    (1, _WORDS),
                    (3, _SUMS if variant == "int32" else _TOTALS),
                )
            )
            for indices in np.array_split(range(16), group_count):
                emit_rows(builder, rows, columns, arguments[2], totals, indices.tolist(), variant)
            return context.get_dummy_value()

        return types.none(row_panel, column_panel, types.intp, tile), generate

    @numba.njit(_nrt=False)
    def add_products(panels, tiles, chunk_count):
        for _ in range(chunk_count):
            for row in range(len(panels)):
                for column in range(row + 1):
                    add_tile(
                        panels[row], panels[column], panels.shape[1], tiles[row * (row + 1) // 2 + column]
                    )

    return add_products


def time_kernel(kernel, pair_count, tile_type):
    memory = np.ones(57 * pair_count * 32 + 32, np.int16)
    panels = memory[-memory.ctypes.data % 64 // 2 :][: 57 * pair_count * 32].reshape(57, pair_count, 16, 2)
    tiles, durations = np.zeros((57 * 29, 16, 16), tile_type), []
    for _ in range(5):
        start = time.process_time()
        kernel(panels, tiles, 10_240 // pair_count)
        durations.append((time.process_time() - start) * 50_000 / 10_240)
    return min(durations)


if __name__ == "__main__":
    for variant in ("plain", "unrolled", "prefetch", "int32", "winograd"):
        for group_count in (3, 4):
            kernel, tile_type = (
                create_kernel(group_count, variant),
                np.int32 if variant == "int32" else np.int64,
            )
            figures = (
                f"{count} pairs {time_kernel(kernel, count, tile_type):.3f}"
                for count in (64, 128, 256, 512, 1024)
            )
            print(variant, f"{group_count} groups:", ", ".join(figures))
