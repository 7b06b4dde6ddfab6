import {
  createButton,
  createElement,
  createError,
  createField,
  createSelect,
  setChildren,
} from "../common/dom.js";
import { sendJson } from "./api.js";
import { createNameInput, NameList } from "./name_list.js";

const RELATIONS = [
  ["forbidden", "may not cause"],
  ["required", "is a direct cause of"],
];

/** A form control for background knowledge. Its changes bubble as input events. */
export class KnowledgeEditor {
  constructor() {
    // Each maps a row's element to its controls, in the order of display.
    this.tiers = new Map();
    this.rules = new Map();
    this.tierRows = createElement("ol");
    this.ruleRows = createElement("ul");
    this.message = createElement("div");
    this.addTierButton = createButton("Add a tier", () => this.addTier([], false).focus());
    const addRuleButton = createButton("Add a rule", () => this.addRule("forbidden", ["", ""]).focus());
    const fileInput = createElement("input", { type: "file", onchange: () => this.loadFile(fileInput) });
    const controls = [
      this.addTierButton,
      addRuleButton,
      createField("Or load a Tetrad or JSON file", fileInput),
    ];
    this.element = createElement(
      "div",
      { class: "knowledge" },
      this.tierRows,
      this.ruleRows,
      createElement("div", { class: "controls" }, controls),
      this.message,
    );
  }

  addRow(list, rows, controls, children) {
    const removeRow = () => {
      rows.delete(row);
      row.remove();
      this.addTierButton.focus();
      this.element.dispatchEvent(new Event("input", { bubbles: true }));
    };
    const remove = createButton("Remove", removeRow, "link");
    const row = createElement("li", {}, createElement("div", { class: "knowledge-row" }, children, remove));
    rows.set(row, controls);
    list.append(row);
  }

  addTier(names, isClosed, isKeptIfEmpty = false) {
    const nameList = new NameList("Add to this tier", names);
    const checkbox = createElement("input", { type: "checkbox", checked: isClosed });
    const label = createElement("label", {}, checkbox, " No causes within");
    this.addRow(this.tierRows, this.tiers, { nameList, checkbox, isKeptIfEmpty }, [nameList.element, label]);
    return nameList.input;
  }

  addRule(relation, [cause, effect]) {
    const inputs = [createNameInput("Cause", cause), createNameInput("Effect", effect)];
    for (const input of inputs) input.required = true;
    const select = createSelect(RELATIONS, relation, { "aria-label": "Relation" });
    this.addRow(this.ruleRows, this.rules, { inputs, select }, [inputs[0], select, inputs[1]]);
    return inputs[0];
  }

  setKnowledge({ tiers = [], forbidden_within_tiers: closedIndices = [], ...pairs }) {
    for (const rows of [this.tiers, this.rules]) rows.clear();
    for (const element of [this.tierRows, this.ruleRows, this.message]) setChildren(element);
    // Settings are official only if they equal the official ones, with any empty tier that those have.
    tiers.forEach((names, index) => this.addTier(names, closedIndices.includes(index), names.length === 0));
    for (const [relation] of RELATIONS) pairs[relation]?.forEach((pair) => this.addRule(relation, pair));
  }

  getKnowledge() {
    const tiers = [...this.tiers.values()].filter(
      ({ nameList, isKeptIfEmpty }) => isKeptIfEmpty || nameList.getNames().length > 0,
    );
    const listPairs = (relation) =>
      [...this.rules.values()]
        .filter(({ select }) => select.value === relation)
        .map(({ inputs }) => inputs.map((input) => input.value));
    return {
      tiers: tiers.map(({ nameList }) => nameList.getNames()),
      forbidden_within_tiers: tiers.flatMap(({ checkbox }, index) => (checkbox.checked ? [index] : [])),
      forbidden: listPairs("forbidden"),
      required: listPairs("required"),
    };
  }

  async loadFile(input) {
    const [file] = input.files;
    if (!file) return;
    try {
      const format = file.name.toLowerCase().endsWith(".json") ? "json" : "tetrad";
      this.setKnowledge(await sendJson("POST", "v1/knowledge/parse", { format, text: await file.text() }));
    } catch (error) {
      setChildren(this.message, createError(new Error(`${file.name} was not loaded: ${error.message}`)));
    }
    input.value = "";
  }
}
