import {
  createCard,
  createElement,
  createError,
  createField,
  createParagraph,
  createSelect,
  parseHtml,
  setChildren,
} from "../common/dom.js";
import { getGraphPath, getText } from "./api.js";

/** Each variable's count, missing share and distribution in the shown graph's records. */
export class VariablesPage {
  show(source) {
    if (source !== this.source) {
      Object.assign(this, { source, content: createElement("div") });
      const groupNames = source.view.nodes.filter((node) => node.can_define_groups).map(({ name }) => name);
      const groupings = [
        ["All records", {}],
        ["Site", { by_site: true }],
        ...groupNames.map((name) => [name, { by: name }]),
      ];
      const options = groupings.map(([label], index) => [String(index), label]);
      const onchange = (event) => this.loadTable(groupings[event.target.value][1]);
      this.element = createCard("Variables", createField("Groups", createSelect(options, "0", { onchange })), this.content);
      this.loadTable({});
    } else if (this.content.querySelector("[data-outage]")) this.loadTable(this.parameters);
    return this.element;
  }

  async loadTable(parameters) {
    this.parameters = parameters;
    setChildren(this.content, createParagraph("Loading…", "muted"));
    const path = getGraphPath(this.source.searchId, "description.html");
    const table = await getText(path, parameters).then(parseHtml, createError);
    if (this.parameters === parameters) setChildren(this.content, table);
  }
}
