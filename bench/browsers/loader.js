// In each generated page. `later` lists what the document and each script ask for once they run.
performance.setResourceTimingBufferSize(2000);
window.asked = [];
function ask(url) {
  if (url.endsWith(".bin")) return fetch(url, {credentials: "include"}).then(r => r.arrayBuffer());
  return new Promise((onload, onerror) => {
    const tag = url.endsWith(".js") ? "script" : url.endsWith(".css") ? "link" : "img";
    const source = tag == "link" ? {rel: "stylesheet", href: url} : {src: url};
    document.documentElement.append(
        Object.assign(document.createElement(tag), {onload, onerror}, source));
  });
}
function ran(url) { asked.push(...(later[url] ?? []).map(ask)); }
