import {
  createBadge,
  createButton,
  createElement,
  createList,
  createParagraph,
  createSection,
} from "./dom.js";
import { createForestPlot } from "./forest_plot.js";
import { createEdgeLabel } from "./marks.js";

function createTestSection(test, minEffect) {
  return createSection(
    [test.title, createBadge(test.summary.verdict)],
    createParagraph(test.description, "strong"),
    createParagraph(test.sentence),
    createList("Adjusted associations, not causal effects", test.adjusted_effects),
    test.site_effects.length > 0 && createForestPlot(test, minEffect),
  );
}

function createMarkDetails(mark, select) {
  const premises = mark.premises.map(([a, b]) => [
    "Uses ",
    createButton(`the mark at ${b} on its edge with ${a}`, () => select([a, b]), "link"),
  ]);
  const items = [...mark.tests, ...premises].map((item) => createElement("li", {}, item));
  return createElement(
    "div",
    { class: "mark" },
    createParagraph([createBadge(mark.mark, "mark"), " ", mark.claim], "strong"),
    createParagraph(mark.reason),
    items.length > 0 && createElement("ul", {}, items),
  );
}

/** `edge` is undefined for a pair without one. */
export function createPairPanel(explanation, edge, minEffect, select) {
  const { x, y, tests, marks, stability_sentences: stability } = explanation;
  const [decidingTest, ...otherTests] = tests.map((test) => createTestSection(test, minEffect));
  return [
    createElement("h2", {}, edge ? createEdgeLabel(edge) : explanation.headline),
    createElement(
      "div",
      { class: "badges" },
      [explanation.status, ...(edge?.flags ?? [])].map((t) => createBadge(t)),
    ),
    explanation.paragraphs.map((text) => createParagraph(text)),
    decidingTest,
    marks.length > 0 &&
      createSection(
        "Why each mark is there",
        marks.map((mark) => createMarkDetails(mark, select)),
      ),
    stability.length > 0 &&
      createSection(
        "Stability",
        stability.map((text) => createParagraph(text)),
      ),
    otherTests,
    createList("Conflicts between tests", explanation.conflicts),
    createSection(
      "Neighbourhoods",
      createElement(
        "div",
        { class: "badges" },
        [x, y].map((name) => createButton(name, () => select([name]))),
      ),
    ),
  ];
}
