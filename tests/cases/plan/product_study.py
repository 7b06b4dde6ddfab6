"""Four measurements depend on age, sex, their product and one cause of their own."""

from nightly_harness import IS_CONTROL, create_generator, define_variable, generate_background, list_edges

OWN_CAUSES = {
    "haemoglobin": "iron_intake",
    "bone_density": "calcium_intake",
    "urate": "purine_intake",
    "vitamin_d": "sun_exposure",
}
VARIABLES = [
    define_variable("age"),
    define_variable("female", "binary"),
    *map(define_variable, [*OWN_CAUSES.values(), *OWN_CAUSES]),
]
TRUE_EDGES = list_edges(["age", "female"], OWN_CAUSES) + [
    (cause, effect) for effect, cause in OWN_CAUSES.items()
]


def generate_export(name, row_count):
    generator = create_generator(name)
    age, female = generator.normal(size=row_count), generator.integers(0, 2, row_count)
    records = {"age": age, "female": female}
    for effect, cause in OWN_CAUSES.items():
        records[cause] = generator.normal(size=row_count)
        records[effect] = (
            0.4 * age
            + 0.3 * female
            + 0.6 * age * female
            + 0.5 * records[cause]
            + generator.normal(size=row_count)
        )
    return records | generate_background(generator, row_count)


def create_wrong_export(records):
    if IS_CONTROL:
        return records
    return records | {"age": records["urate"], "urate": records["age"]}
