// Asks for one pair's effect with chosen covariates, and fits it at the sites once its price is confirmed.
import {
  createButton,
  createDetails,
  createElement,
  createField,
  createParagraph,
  createSelect,
  parseHtml,
  setChildren,
} from "../common/dom.js";
import { getGraphPath, getJson, sendJson, sendText } from "./api.js";

const MEASURES = [
  ["", "By the outcome's type"],
  ["odds_ratio", "Odds ratio"],
  ["risk_ratio", "Risk ratio"],
  ["risk_difference", "Risk difference"],
];
const WAIT_SECONDS = 2;

function createNameChoice(names) {
  const options = names.map((name) => [name, name]);
  return createSelect(options, null, { multiple: true, size: Math.min(names.length, 5) });
}

function listSelected(select) {
  return [...select.selectedOptions].map((option) => option.value);
}

export class EffectForm {
  /** `nodes` are all of the graph's variables. */
  constructor(searchId, pair, nodes) {
    const others = nodes.map(({ name }) => name).filter((name) => !pair.includes(name));
    this.nodes = new Map(nodes.map((node) => [node.name, node]));
    const modifiers = others.filter((name) => this.nodes.get(name).type !== "continuous");
    this.searchId = searchId;
    this.pairs = [pair, pair.toReversed()];
    this.direction = createSelect(this.pairs.map(([x, y], index) => [index, `${x} on ${y}`]));
    this.given = createNameChoice(others);
    this.controls = createNameChoice(others);
    this.measure = createSelect(MEASURES, "");
    this.by = createSelect([["", "None"], ...modifiers.map((name) => [name, name])], "");
    this.share = createElement("input", { type: "number", min: 0, max: 1, step: "any", placeholder: "as needed" });
    this.output = createElement("div", { role: "status" });
    const showPrice = () => this.share.reportValidity() && this.runStep((request) => this.loadPrice(request));
    this.element = createDetails(
      "Estimate or fit an effect",
      false,
      createElement(
        "div",
        { class: "controls", onchange: () => this.handleChange() },
        createField("Effect of", this.direction),
        createField("Adjusted for", this.given),
        createField("Measure", this.measure),
        createField("In each level of", this.by),
        createField("Negative controls", this.controls),
        createElement("div", { class: "needs-analyst" }, createField("Share of the allowance, 0 to 1", this.share)),
      ),
      createElement(
        "div",
        { class: "badges actions" },
        createButton("Estimate for free", () => this.runStep((request) => this.loadEffects(request))),
        createButton("Show the price of a fit", showPrice, "button needs-analyst"),
      ),
      this.output,
    );
    this.handleChange();
  }

  /** A continuous outcome, or one with a follow-up time, has only one measure. */
  handleChange() {
    const outcome = this.nodes.get(this.pairs[this.direction.value][1]);
    this.measure.disabled = outcome.type === "continuous" || outcome.declared_type === "event";
    if (this.measure.disabled) this.measure.value = "";
    this.runStep(null);
  }

  buildRequest() {
    const [exposure, outcome] = this.pairs[this.direction.value];
    return {
      exposure,
      outcome,
      given: listSelected(this.given),
      measure: this.measure.value,
      by: this.by.value,
      negative_controls: listSelected(this.controls),
    };
  }

  /** Show what `load` resolves to, unless a later step or a change of the form has superseded it. */
  async runStep(load) {
    const step = (this.step = Symbol());
    const show = (...content) => step === this.step && setChildren(this.output, content);
    show(load && createParagraph("Working…", "muted"));
    const describeError = (error) => createParagraph(error.message, "error");
    if (load) show(await load(this.buildRequest(), show).catch(describeError));
  }

  async loadEffects(request) {
    return parseHtml(await sendText("POST", getGraphPath(this.searchId, "effects.html"), request));
  }

  async loadPrice(request) {
    const path = getGraphPath(this.searchId, "fit-estimate");
    const body = { effects: [request], share: this.share.value === "" ? null : this.share.valueAsNumber };
    const estimate = await sendJson("POST", path, body);
    const confirmed = { ...body, max_share: Math.min(estimate.share, 1) };
    const fit = () => this.runStep((_, show) => this.runFit(confirmed, show));
    const { exposure, outcome, given, by } = request;
    const covariates = given.length ? `adjusted for ${given.join(", ")}` : "unadjusted";
    return [
      createParagraph(`Effect of ${exposure} on ${outcome}, ${covariates}${by && `, in each level of ${by}`}.`, "strong"),
      estimate.sentences.map((sentence) => createParagraph(sentence)),
      createButton(estimate.share > 0 ? "Spend it and fit" : "Show the fit", fit),
    ];
  }

  async runFit(body, show) {
    const { fits } = await sendJson("POST", getGraphPath(this.searchId, "fits"), body);
    for (let status of fits) {
      while (status.state === "running" || status.state === "waiting") {
        show(createParagraph(`Fitting, round ${status.round_count}. ${status.detail}`, "muted"));
        // The fit goes on during an outage, and the sites are charged.
        status = await getJson(`v1/fits/${status.fit_id}`, { wait: WAIT_SECONDS }).catch(async (error) => {
          if (!error.isOutage) throw error;
          await new Promise((resolve) => setTimeout(resolve, 1000 * WAIT_SECONDS));
          return status;
        });
      }
      if (status.detail) return createParagraph(`Fit ${status.fit_id} has no result: ${status.detail}`);
    }
    return this.loadEffects({ ...body.effects[0], prefers_fit: true });
  }
}
