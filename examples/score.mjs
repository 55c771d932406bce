// Scores the JSON rows of a file with Node.js 18 or later, at the first server that answers.
// Usage: MESHWELL_SCORE_TOKEN=... node score.mjs rows.json URL [URL...]
import { readFile } from "node:fs/promises";

const TIMEOUT_MS = 2000;

async function scoreRows(rows, urls, token) {
  const failures = [];
  for (const url of urls) {
    let response, result;
    try {
      response = await fetch(`${url}/v1/score?on_invalid=missing`, {
        method: "POST",
        headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
        body: rows,
        signal: AbortSignal.timeout(TIMEOUT_MS),
      });
      result = await response.json();
    } catch (error) {
      failures.push(`${url}: ${error.message}`);
      continue;
    }
    if (response.ok) return result;
    failures.push(`${url}: ${result.error}: ${result.message}`);
    if (response.status < 429) break; // Every server would refuse this request.
  }
  throw new Error(failures.join("; "));
}

const [path, ...urls] = process.argv.slice(2);
// The text is sent as it is, because JSON.parse would round an identifier above 2^53.
const scores = await scoreRows(await readFile(path), urls, process.env.MESHWELL_SCORE_TOKEN);
console.log(JSON.stringify(scores));
