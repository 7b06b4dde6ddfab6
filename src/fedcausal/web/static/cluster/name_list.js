import { createButton, createElement, createName, setChildren } from "../common/dom.js";

export const DICTIONARY_LIST_ID = "dictionary-names";

export function createNameInput(label, value = "") {
  const attributes = {
    list: DICTIONARY_LIST_ID,
    dir: "auto",
    placeholder: label,
    "aria-label": label,
    value,
  };
  return createElement("input", attributes);
}

/** A form control for several variable names. Its changes bubble as input events. */
export class NameList {
  constructor(label, names = []) {
    this.chips = createElement("span", { class: "chips" });
    this.input = createNameInput(label);
    // New chips on blur would move a button between the press and the release of a click on it.
    this.input.addEventListener("change", () => this.input.matches(":focus") && this.addTypedNames());
    this.input.addEventListener("keydown", (event) => {
      if (event.key !== "Enter" || event.isComposing) return;
      event.preventDefault();
      this.addTypedNames();
    });
    this.element = createElement("div", { class: "name-list" }, this.input, this.chips);
    this.setNames(names);
  }

  /** The result includes the typed text, which stays in the input because it may be incomplete. */
  getNames() {
    const text = this.input.value;
    // Commas separate names, unless the whole text is one variable's name.
    const isName = [...(this.input.list?.options ?? [])].some((option) => option.value === text);
    const typed = isName ? [text] : text.split(",").map((name) => name.trim());
    return [...new Set([...this.names, ...typed.filter(Boolean)])];
  }

  setNames(names) {
    this.names = [...new Set(names)];
    const createChip = (name) =>
      createButton([createName(name), " ×"], () => this.removeName(name), "chip", {
        "aria-label": `Remove ${name}`,
      });
    setChildren(this.chips, this.names.map(createChip));
  }

  addTypedNames() {
    if (this.input.value === "") return;
    this.setNames(this.getNames());
    this.input.value = "";
  }

  removeName(name) {
    this.setNames(this.names.filter((other) => other !== name));
    this.input.focus();
    this.input.dispatchEvent(new Event("input", { bubbles: true }));
  }
}
