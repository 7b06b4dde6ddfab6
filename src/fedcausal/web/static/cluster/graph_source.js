import { parseHtml } from "../common/dom.js";
import { downloadFile, getGraphPath, getJson, getText } from "./api.js";
import { EffectForm } from "./effect_form.js";

/** Load a published graph as a source for `Shell`. `runAction` gets the promise of each download. */
export async function loadGraphSource(searchId, runAction) {
  const view = await getJson(getGraphPath(searchId, "view"));
  const getPath = (resource) => getGraphPath(view.publication.search_id, resource);
  return {
    view,
    searchId: view.publication.search_id,
    getDossier: async (x, y) =>
      parseHtml(await getText(getPath("panel.html"), { x, y })).querySelector("article"),
    createEffectForm: (pair) => new EffectForm(view.publication.search_id, pair, view.nodes).element,
    getStability: () => getJson(getPath("stability")),
    downloadDossier: (x, y) =>
      runAction(downloadFile(getPath("dossier.html"), `dossier-${x}-${y}.html`, { x, y })),
    downloadResult: (fileName) => runAction(downloadFile(getPath(fileName), fileName)),
  };
}
