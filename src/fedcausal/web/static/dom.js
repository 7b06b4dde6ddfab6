// Element builders. A string child always becomes a text node, so users' text is never parsed as HTML.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (value !== false && value != null) element.setAttribute(name, value === true ? "" : value);
  }
  return setChildren(element, children);
}

/** Replace the children. Arrays are flattened; null, undefined and false are skipped. */
export function setChildren(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

const BADGE_MEANINGS = {
  adjacent: "No tested conditioning set separates the pair",
  unresolved: "The data cannot settle whether the edge exists",
  borderline: "Without the privacy noise, the result could differ",
  heterogeneous: "The size or sign of the effect differs between sites",
  guided: "Only the most promising conditioning sets were tested",
  required: "The background knowledge requires the edge",
};

export function createBadge(text, tone = text) {
  const attributes = { class: "badge", "data-tone": tone, title: BADGE_MEANINGS[text] };
  return createElement("span", attributes, text.replaceAll("_", " "));
}

export function createButton(label, onclick, className = "button") {
  return createElement("button", { type: "button", class: className, onclick }, label);
}

export function createParagraph(text, className = null) {
  return createElement("p", { class: className }, text);
}

export function createSection(title, ...children) {
  return createElement("section", {}, createElement("h3", {}, title), children);
}

/** A list that starts collapsed if it is long. Nothing if it is empty. */
export function createList(title, items, count = items.length) {
  const summary = createElement("summary", {}, `${title} (${count})`);
  const list = createElement(
    "ul",
    {},
    items.map((item) => createElement("li", {}, item)),
  );
  return items.length > 0 && createElement("details", { open: items.length <= 2 }, summary, list);
}

export function createField(label, input) {
  return createElement("label", { class: "field" }, createElement("span", {}, label), input);
}

export function createSelect(options, selected, attributes = {}) {
  const items = options.map(([value, label]) =>
    createElement("option", { value, selected: value === selected }, label),
  );
  return createElement("select", attributes, items);
}

export function createTable(headers, rows) {
  const head = createElement(
    "tr",
    {},
    headers.map((header) => createElement("th", {}, header)),
  );
  const body = rows.map((cells) =>
    createElement(
      "tr",
      {},
      cells.map((cell) => createElement("td", {}, cell)),
    ),
  );
  return createElement("table", {}, createElement("thead", {}, head), createElement("tbody", {}, body));
}

export function createCard(title, ...children) {
  return createElement("section", { class: "card" }, createElement("h2", {}, title), children);
}

export function createError(error) {
  return createElement("p", { class: "error", role: "alert" }, error.message);
}

export function formatCount(count) {
  return Math.round(count).toLocaleString("en");
}

export function formatCompactCount(count) {
  return count.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
}

export function formatTime(seconds) {
  return `${new Date(seconds * 1000).toISOString().slice(0, 16).replace("T", " ")} UTC`;
}
