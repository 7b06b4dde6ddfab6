"""`verify` derives the plan and every test again, so their code may call no BLAS, LAPACK or libm function."""

import ast
from collections.abc import Iterator
from pathlib import Path

import pytest

import fedcausal

ROOT = Path(fedcausal.__file__).parent
# The first states the moment kernel in plain NumPy, for its tests. The others round their p-values.
EXEMPT_NAMES = {
    "independence/moment/statistic.py",
    "independence/verdicts.py",
    "independence/earlier_verdicts.py",
}
FORBIDDEN_ATTRIBUTES = {
    *(
        "linalg",
        "dot",
        "matmul",
        "inner",
        "einsum",
        "tensordot",
        "cov",
        "corrcoef",
        "polyfit",
        "convolve",
        "fft",
    ),
    *(
        "log",
        "log1p",
        "log2",
        "log10",
        "exp",
        "expm1",
        "pow",
        "power",
        "cbrt",
        "hypot",
        "geomspace",
        "logspace",
    ),
    *("sin", "cos", "tan", "tanh", "arctanh", "atanh", "erf", "erfc", "lgamma", "random"),
}


def list_violations(source: str) -> Iterator[str]:
    for node in ast.walk(ast.parse(source)):
        match node:
            case ast.BinOp(op=ast.MatMult()) | ast.AugAssign(op=ast.MatMult()):
                yield f"line {node.lineno}: @"
            case ast.BinOp(op=ast.Pow(), right=ast.Constant(value=float()) | ast.UnaryOp(), left=left):
                if not isinstance(left, ast.Constant):
                    yield f"line {node.lineno}: a fractional or negative power"
            case ast.Attribute(value=ast.Name(id="np" | "math"), attr=name) if name in FORBIDDEN_ATTRIBUTES:
                yield f"line {node.lineno}: {name}"
            case ast.ImportFrom(module=str(module)) if module.startswith("scipy"):
                yield f"line {node.lineno}: {module}"
            case ast.Call(func=ast.Attribute(attr="argsort" | "argpartition"), keywords=keywords):
                if not any(keyword.arg == "kind" for keyword in keywords):
                    yield f"line {node.lineno}: a sort whose ties depend on the CPU"


@pytest.mark.parametrize(
    "source",
    ["a @ b", "a**0.5", "a**-1", "np.linalg.inv(a)", "math.exp(a)", "from scipy import a", "a.argsort()"],
)
def test_violation_is_detected(source):
    assert len(list(list_violations(source))) == 1


def test_search_uses_only_reproducible_arithmetic():
    paths = [path for name in ("discovery", "independence") for path in (ROOT / name).rglob("*.py")]
    violations = [
        f"{name}, {violation}"
        for path in paths
        if (name := path.relative_to(ROOT).as_posix()) not in EXEMPT_NAMES
        for violation in list_violations(path.read_text())
    ]
    assert len(paths) > 50 and not violations
