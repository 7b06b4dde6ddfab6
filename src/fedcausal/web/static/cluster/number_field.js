import { createElement, createField } from "../common/dom.js";

// JSON Schema's keywords for bounds.
const BOUNDS = {
  minimum: ["at least", (value, bound) => value >= bound],
  exclusiveMinimum: ["above", (value, bound) => value > bound],
  maximum: ["at most", (value, bound) => value <= bound],
  exclusiveMaximum: ["below", (value, bound) => value < bound],
};

/** A numeric setting. Its default and bounds come from its schema in the API's OpenAPI document. */
export class NumberField {
  constructor(label, schema) {
    this.label = label;
    this.schema = schema.anyOf?.find(({ type }) => type !== "null") ?? schema;
    this.defaultValue = schema.default;
    this.input = createElement("input", {
      type: "number",
      step: "any",
      placeholder: schema.default ?? "default",
    });
    this.element = createField(label, this.input);
  }

  setValue(value = this.defaultValue) {
    this.input.value = value === this.defaultValue ? "" : value;
  }

  /** Throw an error that states the valid range and holds the `input`. An empty field has the default. */
  getValue() {
    const { input, schema } = this;
    if (input.value === "" && !input.validity.badInput) return this.defaultValue;
    const value = input.valueAsNumber;
    const bounds = Object.entries(BOUNDS).filter(([keyword]) => keyword in schema);
    const isInteger = schema.type === "integer";
    const hasType = isInteger ? Number.isSafeInteger(value) : Number.isFinite(value);
    if (hasType && bounds.every(([keyword, [, isWithin]]) => isWithin(value, schema[keyword]))) return value;
    const range = bounds.map(([keyword, [phrase]]) => `${phrase} ${schema[keyword]}`).join(" and ");
    const message = `${this.label} must be ${isInteger ? "an integer" : "a number"} that is ${range}.`;
    throw Object.assign(new Error(message), { input });
  }
}
