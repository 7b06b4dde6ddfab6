"""The parser keeps only the last value of a repeated option, which would drop variables or knowledge."""

from typing import Any

import typer
from typer.core import TyperCommand

_CUMULATIVE_OPTIONS = {"--variables", "--knowledge", "--required-variables", "--where"}


class _CheckedCommand(TyperCommand):
    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        occurrences = self.make_parser(ctx).parse_args(args=list(args))[2]
        for option in occurrences:
            names = _CUMULATIVE_OPTIONS.intersection(option.opts)
            if names and not option.multiple and occurrences.count(option) > 1:
                ctx.fail(f"{names.pop()} is given more than once; put all of it in one value")
        return super().parse_args(ctx, args)


def refuse_repeated_options(app: typer.Typer) -> None:
    for command in app.registered_commands:
        command.cls = _CheckedCommand
    for group in app.registered_groups:
        assert group.typer_instance is not None
        refuse_repeated_options(group.typer_instance)
