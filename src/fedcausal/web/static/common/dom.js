// Element builders. A string child always becomes a text node, so users' text is never parsed as HTML.

const RTL_LETTER = String.raw`[\u0590-\u08ff\ufb1d-\ufdff\ufe70-\ufefc]`;
const RTL_WORD = String.raw`\w*${RTL_LETTER}(?:${RTL_LETTER}|[\w\u200c\u200d])*`;
const WORD_SEPARATOR = "(?: ?[-/] ?|[ .:+*])";
// As in web/markup.py: an isolated name, or consecutive words that each hold a right-to-left letter.
const RTL_RUN = new RegExp(`(\u2068[^\u2069]*\u2069|${RTL_WORD}(?:${WORD_SEPARATOR}${RTL_WORD})*)`);
const TEXT_ONLY_TAGS = ["bdi", "option", "title", "text"];

/** Without isolation, the bidirectional algorithm displays `A --> B` as `B <-- A` for right-to-left names. */
function isolateRtlRuns(child) {
  if (typeof child !== "string") return child;
  return child.split(RTL_RUN).map((part, index) => (index % 2 ? createName(part) : part));
}

function listNodes(element, children) {
  const present = children.flat(Infinity).filter((child) => child != null && child !== false);
  return TEXT_ONLY_TAGS.includes(element.localName) ? present : present.flatMap(isolateRtlRuns);
}

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (value !== false && value != null) element.setAttribute(name, value === true ? "" : value);
  }
  return setChildren(element, children);
}

/** Replace the children. Arrays are flattened; null, undefined and false are skipped. */
export function setChildren(element, ...children) {
  element.replaceChildren(...listNodes(element, children));
  return element;
}

/**
 * `setChildren` for content that a poll rebuilds. Equal content is kept, so no click or text selection is
 * lost. Otherwise the focus moves to the new element with the same `data-key`.
 */
export function updateChildren(element, ...children) {
  const replacement = setChildren(element.cloneNode(), children);
  if (replacement.isEqualNode(element)) return;
  const focusedKey = element.contains(document.activeElement) && document.activeElement.dataset.key;
  element.replaceChildren(...replacement.childNodes);
  const keyed = [...element.querySelectorAll("[data-key]")];
  keyed.find((candidate) => candidate.dataset.key === focusedKey)?.focus({ preventScroll: true });
}

/** Focus `element` if the focused element has left the document. A fresh page keeps its tab order. */
export function recoverFocus(element) {
  const isFocusLost = document.activeElement === document.body && navigator.userActivation.hasBeenActive;
  if (isFocusLost) element.focus({ preventScroll: true });
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** Only for markup from the modules of fedcausal.web, which escape users' text. */
export function parseHtml(html) {
  return Object.assign(document.createElement("template"), { innerHTML: html }).content;
}

/** A user's name for something, isolated from the direction of the surrounding text. */
export function createName(name) {
  return createElement("bdi", {}, name);
}

/** `createName` for a part of a string. */
export function isolateName(name) {
  return RTL_RUN.test(name) ? `\u2068${name}\u2069` : name;
}

export function createNameList(names) {
  return names.map((name, index) => [index > 0 && ", ", createName(name)]);
}

const BADGE_MEANINGS = {
  adjacent: "No tested conditioning set separates the pair",
  unresolved: "The data cannot settle whether the edge exists",
  probable: "The unresolved edge probably exists",
  possible: "The unresolved edge may or may not exist",
  doubtful: "The unresolved edge probably does not exist",
  borderline: "Without the privacy noise, the result could differ",
  heterogeneous: "The size or sign of the effect differs between sites",
  guided: "Only the most promising conditioning sets were tested",
  required: "The background knowledge requires the edge",
};

export function createBadge(text, tone = text) {
  const attributes = { class: "badge", "data-tone": tone, title: BADGE_MEANINGS[text] };
  return createElement("span", attributes, text.replaceAll("_", " "));
}

export function createButton(label, onclick, className = "button", attributes = {}) {
  return createElement("button", { type: "button", class: className, onclick, ...attributes }, label);
}

export function createParagraph(text, className = null) {
  return createElement("p", { class: className }, text);
}

export function createSection(title, ...children) {
  return createElement("section", {}, createElement("h3", {}, title), children);
}

export function createBullets(items) {
  const bullets = items.map((item) => createElement("li", {}, item));
  return items.length > 0 && createElement("ul", {}, bullets);
}

export function createDetails(title, isOpen, ...children) {
  return createElement("details", { open: isOpen }, createElement("summary", {}, title), children);
}

/** A list that starts collapsed if it is long. Nothing if it is empty. */
export function createList(title, items, count = items.length) {
  return items.length > 0 && createDetails(`${title} (${count})`, items.length <= 2, createBullets(items));
}

export function createField(label, input) {
  return createElement("label", { class: "field" }, createElement("span", {}, label), input);
}

export function createOptions(options, selected) {
  return options.map(([value, label]) =>
    createElement("option", { value, selected: value === selected }, label),
  );
}

export function createSelect(options, selected, attributes = {}) {
  return createElement("select", attributes, createOptions(options, selected));
}

export function createRow(cellTag, cells, attributes = {}) {
  const elements = cells.map((cell) => createElement(cellTag, {}, cell));
  return createElement("tr", attributes, elements);
}

export function createTable(headers, rows) {
  const body = rows.map((cells) => createRow("td", cells));
  const head = createElement("thead", {}, createRow("th", headers));
  return createElement("table", {}, head, createElement("tbody", {}, body));
}

export function createCard(title, ...children) {
  return createElement("section", { class: "card" }, createElement("h2", {}, title), children);
}

/** The app renders a page again while it shows an error that an outage caused. */
export function createError(error) {
  return createElement("p", { class: "error", role: "alert", "data-outage": error.isOutage }, error.message);
}
