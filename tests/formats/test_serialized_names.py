"""Pins the names that enter stored data, signatures and messages.

A command's class name is its tag in the replicated log, and the field names of `Variable` and `NoisePlan`
enter cohort ids, so renaming one would lose stored data or charge every site again. A record may move to
another module and gain fields. Delete its line from serialized_names.txt only together with a migration, or
if no stored data contains it. `python -m tests.formats.test_serialized_names` pins the new names.
"""

import enum
import importlib
import pkgutil
import typing
from pathlib import Path

import msgspec

import fedcausal

PINNED_PATH = Path(__file__).with_name("serialized_names.txt")


def list_classes():
    for module_info in pkgutil.walk_packages(fedcausal.__path__, "fedcausal."):
        module = importlib.import_module(module_info.name)
        for value in vars(module).values():
            if isinstance(value, type) and value.__module__ == module.__name__:
                yield value


def list_constants(annotation):
    """Return the values of the literals and enumerations in a field's type."""
    if typing.get_origin(annotation) is typing.Literal:
        return list(typing.get_args(annotation))
    if isinstance(annotation, enum.EnumType):
        return [member.value for member in annotation]
    return [value for argument in typing.get_args(annotation) for value in list_constants(argument)]


def list_serialized_names(record_type):
    """Return a record's tag, its fields (with their index, if it is an array) and their constants."""
    config = record_type.__struct_config__
    names = [] if config.tag is None else [f"{config.tag_field}={config.tag}"]
    for index, field in enumerate(msgspec.structs.fields(record_type)):
        name = f"{index}:{field.encode_name}" if config.array_like else field.encode_name
        names += [name, *(f"{name}={value}".replace(" ", "_") for value in list_constants(field.type))]
    return names


def list_records():
    return sorted(
        [record_type.__name__, *list_serialized_names(record_type)]
        for record_type in set(list_classes())
        if issubclass(record_type, msgspec.Struct)
    )


def find_missing_names(pinned_records, records):
    missing_names = {}
    for class_name, *names in pinned_records:
        candidates = [set(names) - set(record[1:]) for record in records if record[0] == class_name]
        if missing := min(candidates, key=len, default={class_name}):
            missing_names[class_name] = missing
    return missing_names


def test_every_pinned_name_is_still_serialized():
    pinned_records = [line.split() for line in PINNED_PATH.read_text().splitlines()]
    assert {"Variable", "NoisePlan", "GraphDocument"} <= {record[0] for record in pinned_records}
    assert find_missing_names(pinned_records, list_records()) == {}


def test_renamed_class_and_field_are_reported_but_a_new_field_is_not():
    pinned_records = [["Variable", "name", "kind"], ["Submit", "type=Submit"], ["Edge", "source"]]
    records = [["Variable", "name", "type"], ["SubmitSearch", "type=SubmitSearch"], ["Edge", "source", "x"]]
    assert find_missing_names(pinned_records, records) == {"Variable": {"kind"}, "Submit": {"Submit"}}


if __name__ == "__main__":
    if PINNED_PATH.exists():
        test_every_pinned_name_is_still_serialized()
    PINNED_PATH.write_text("".join(" ".join(record) + "\n" for record in list_records()))
