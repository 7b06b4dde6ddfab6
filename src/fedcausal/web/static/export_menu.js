import { getGraphPath, getJson, saveBlob } from "./api.js";
import { createSelect } from "./dom.js";

// Each format's label and file name.
const EXPORT_FORMATS = {
  csv: ["Edge table (CSV)", "graph.csv"],
  svg: ["Drawing (SVG)", "graph.svg"],
  json: ["graph.json", "graph.json"],
  graphml: ["GraphML, for networkx", "graph.graphml"],
  dot: ["Graphviz DOT", "graph.dot"],
  tetrad: ["Tetrad text", "graph.txt"],
  dagitty: ["dagitty", "graph.dagitty"],
  pcalg: ["pcalg amat.pag", "graph-pcalg.csv"],
  "causal-learn": ["causal-learn matrix", "graph-causal-learn.csv"],
};

/** Save the export, and return what its format could not hold. */
async function saveExport(searchId, format) {
  const { text, caveats } = await getJson(getGraphPath(searchId, "export"), { format });
  saveBlob(new Blob([text]), EXPORT_FORMATS[format][1]);
  return caveats;
}

/** `runAction` gets a promise of the export's warnings. */
export function createExportMenu(searchId, runAction) {
  const options = Object.entries(EXPORT_FORMATS).map(([format, [label]]) => [format, label]);
  const onchange = ({ target }) => {
    runAction(saveExport(searchId, target.value));
    target.value = "";
  };
  return createSelect([["", "Export…"], ...options], "", { onchange, "aria-label": "Export", class: "export" });
}
