// Waits until a page has all that it asks for, and returns when each resource came, in ms.
// Then it reads each from the browser's cache, for a digest of the bytes that were received.
async expected => {
  const pause = () => new Promise(wake => setTimeout(wake, 50));
  const navigation = () => performance.getEntriesByType("navigation")[0];
  while (!navigation().loadEventEnd) await pause();
  for (const each of window.asked ?? []) await each;
  await pause();

  const resources = () => performance.getEntriesByType("resource");
  const entries = [navigation(), ...resources()];
  performance.clearResourceTimings();
  const digest = async url => {
    const answer = await fetch(url, {cache: "force-cache", credentials: "include"});
    const sum = await crypto.subtle.digest("SHA-256", await answer.arrayBuffer());
    return Array.from(new Uint8Array(sum), byte => byte.toString(16).padStart(2, "0")).join("");
  };
  // Firefox lists no image that it still had in memory.
  const urls = new Set([...expected, ...entries.filter(entry => entry.responseStatus < 400)
      .map(entry => entry.name).filter(url => url.startsWith(location.origin))]);
  const digests = await Promise.all([...urls].map(async url => [url, await digest(url)]));
  await pause();
  return JSON.stringify({
    loaded: navigation().loadEventStart, digests: Object.fromEntries(digests),
    again: resources().filter(entry => entry.transferSize).map(entry => entry.name),
    requests: entries.map(entry => ({
      url: entry.name, asked: entry.startTime, dialled: entry.connectStart,
      connected: entry.connectEnd, sent: entry.requestStart, first: entry.responseStart,
      ended: entry.responseEnd, cached: !entry.transferSize, bytes: entry.encodedBodySize,
      status: entry.responseStatus}))});
}
