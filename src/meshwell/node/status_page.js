"use strict";
// Values from the learner reach the page through textContent only, so they are never markup.

const POLL_INTERVAL_MS = 1000;
const QUALITY_INTERVAL_MS = 10000;
const REQUEST_TIMEOUT_MS = 5000;
const SAMPLE_LIMIT = 300;
const RATE_SAMPLE_COUNT = 5;
const CLOCK_ERROR_LIMIT_S = 2;
const MAX_NAMED_NEIGHBOR_COUNT = 8;
const MIN_REACHABLE_SHARE = 0.9;
const MIN_VERDICT_FRAUD_COUNT = 30;
const MAX_CURRENT_LOSS_AGE_S = 30;
const MODEL_NAMES = {
  local: "Local, with sharing",
  snapshot: "Shared snapshot",
  alone: "Training alone",
  base_rate: "Base rate",
};
const OUTCOME_NAMES = {
  scheduled: "Scheduled",
  ahead: "Of those, time ahead",
  delayed: "Of those, at a later instant",
  late: "Late",
  no_id: "No id",
  no_time: "No time",
  before_fence: "Too old",
  future_time: "Future time",
  old_transaction: "Transaction too old",
  lost_id: "Id lost",
  local_only: "Local only",
  duplicate: "Duplicate",
  changed: "Known id, other features",
  shared: "Last due: shared",
  skipped: "Last due: skipped",
};
const STATE_WARNINGS = {
  isolated: "No neighbor is reachable, so the snapshot is frozen. Run meshwell doctor.",
  exhausted: "The privacy cap is below the cost of a transaction, so nothing is shared. Ingest and scoring continue.",
  superseded: "Another copy of this member ran, so this one stopped sharing. Run meshwell audit.",
};
const TRENDS = {
  better: ["Better: alerts find more of the frauds than before.", "good"],
  worse: ["Worse: alerts find fewer of the frauds than before.", "bad"],
  unchanged: ["No measurable change in the share of frauds that alerts find.", ""],
  unknown: ["Too few frauds to tell whether the scores have changed.", ""],
};
const samples = [];
const lossSamples = []; // those with new rows
let quality = null;
let qualityError = "";
let qualityTimeMs = -Infinity;

const getElement = (id) => document.getElementById(id);
const formatInteger = (value) => Math.round(value).toLocaleString("en-US");
const formatNumber = (value) =>
  value === null ? "–" : value.toLocaleString("en-US", { maximumSignificantDigits: 3 });
const formatPercent = (share, signDisplay = "never") =>
  share.toLocaleString("en-US", { style: "percent", minimumFractionDigits: 1, signDisplay });
const formatShare = (share) => share.toLocaleString("en-US", { style: "percent", maximumSignificantDigits: 3 });
const QUALITY_ROWS = [
  ["row_count", "Rows", formatInteger],
  ["fraud_count", "Frauds", formatInteger],
  ["recall", "Recall", formatShare],
  ["precision", "Precision", formatShare],
  ["average_precision", "Average precision", formatShare],
  ["mean_score", "Mean score", formatShare],
  ["fraud_rate", "Fraud rate", formatShare],
  ["threshold", "Threshold", formatNumber],
];

/** Show the date of a period's start, its time unless periodS is a day, and without periodS only the time. */
function formatTime(timeS, periodS) {
  const text = new Date(1000 * timeS).toISOString().replace("T", " ");
  return periodS ? text.slice(0, periodS < 86400 ? 16 : 10) : `${text.slice(11, 19)} UTC`;
}

function formatDuration(durationS) {
  const units = [["d", 86400], ["h", 3600], ["min", 60]];
  const [unit, unitS] = units.find(([, size]) => durationS >= 2 * size) ?? ["s", 1];
  return `${formatNumber(durationS / unitS)} ${unit}`;
}

/** Keep the nodes that are unchanged, so that a selection in them survives the refresh. */
function setChildren(id, ...children) {
  const element = getElement(id);
  const previous = [...element.childNodes];
  children.forEach((child, index) => {
    if (!previous[index]) element.append(child);
    else if (!previous[index].isEqualNode(child)) previous[index].replaceWith(child);
  });
  previous.slice(children.length).forEach((child) => child.remove());
}

const setText = (id, text) => setChildren(id, document.createTextNode(text));

function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children); // strings become text nodes
  return element;
}

const createRow = (cells) => createElement("tr", ...cells.map((text) => createElement("td", text)));

/** The tab's title repeats the state, so that a background tab never claims health. */
function showState(text, className) {
  setText("state", text);
  getElement("state").className = className;
  document.title = [getElement("member-id").textContent || "Meshwell", text].filter(Boolean).join(": ");
}

function showError(message) {
  setText("error", message);
  getElement("error").hidden = !message;
  getElement("status").classList.toggle("stale", Boolean(message));
}

function addSample(status) {
  // Counters restart with the process, and a difference across a restart means nothing.
  if (status.transport.round_count < samples.at(-1)?.status.transport.round_count) samples.length = 0;
  const sample = { timeS: (performance.timeOrigin + performance.now()) / 1000, status };
  const first = samples.at(-RATE_SAMPLE_COUNT) ?? samples[0];
  const computeRate = (getCount) =>
    first ? (getCount(status) - getCount(first.status)) / (sample.timeS - first.timeS) : null;
  sample.ingestRate = computeRate((item) => item.transaction_count);
  sample.sentRate = computeRate((item) => item.transport.sent_bytes);
  sample.receivedRate = computeRate((item) => item.transport.received_bytes);
  samples.push(sample);
  if (samples.length > SAMPLE_LIMIT) samples.shift();
  const isChanged = (name) => status[name] !== lossSamples.at(-1)?.status[name];
  if (["transaction_count", "fraud_report_count", "loss_fraud_count"].some(isChanged)) lossSamples.push(sample);
  if (lossSamples.length > SAMPLE_LIMIT) lossSamples.shift();
  return sample;
}

/** Draw lines, each [className, name, getValue], over samples with a timeS, on a scale that includes 0. */
function drawChart(id, samples, lines, formatValue) {
  const values = lines.flatMap(([, , getValue]) => samples.map((sample) => getValue(sample) ?? 0));
  const minimum = Math.min(0, ...values);
  const maximum = Math.max(0, ...values) || (minimum ? 0 : 1);
  const [startS, endS] = [samples[0]?.timeS, samples.at(-1)?.timeS];
  const createShape = (tag, attributes) => {
    const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
    Object.entries(attributes).forEach((entry) => shape.setAttribute(...entry));
    return shape;
  };
  const createLabels = (tag, className, labels) => Object.assign(createElement(tag, ...labels.map(
    ([text, color = ""]) => Object.assign(createElement("span", text), { className: color }))), { className });
  const svg = createShape("svg", { viewBox: "0 0 300 60", preserveAspectRatio: "none" });
  for (const [className, , getValue] of lines) {
    const points = samples.filter((sample) => getValue(sample) !== null).map((sample) => [
      (300 * (sample.timeS - startS)) / (endS - startS || 1),
      60 - (60 * (getValue(sample) - minimum)) / (maximum - minimum),
    ]);
    if (points.length === 1) points.push(points[0]); // A round cap then draws a dot.
    const isSingle = points[0] === points[1];
    svg.append(createShape("polyline", { class: `${className} ${isSingle ? "single" : ""}`, points: points.join(" ") }));
  }
  setChildren(id, ...(samples.length ? [
    createLabels("figcaption", "", lines.map(([className, name]) => [name, className])),
    createLabels("div", "y-axis", [maximum, (minimum + maximum) / 2, minimum].map((value) => [formatValue(value)])),
    svg,
    createLabels("div", "x-axis", [startS, endS].map((timeS) => [formatTime(timeS, samples[0].periodS)])),
  ] : []));
}

function showQuality(status) {
  getElement("quality").classList.toggle("stale", Boolean(qualityError));
  if (!quality) return setText("trend", qualityError);
  const { recent, previous, period_s: periodS, maturity_s: maturityS } = quality;
  const hasTrees = status.local_features?.tree_count > 0;
  const [text, className] = TRENDS[quality.trend];
  const formatCell = (window, key, format) => ((window?.[key] ?? null) === null ? "–" : format(window[key]));
  const windows = [recent, previous];
  const scope = status.pinned_model_id ? " Each row counts with the model that scored at its arrival, also before the pin." : "";
  setText("trend", recent ? text + scope : "No evaluated row has a matured label yet.");
  getElement("trend").className = `value ${className}`;
  setText("scoring-model", status.pinned_model_id ? `The pinned model ${status.pinned_model_id} scores.`
    : `The local model scores${hasTrees ? ", with card history" : ""}.`);
  setChildren("quality-table",
    createRow(["Transactions from", ...windows.map((window) => formatCell(window, "start_s", (timeS) => formatTime(timeS, periodS)))]),
    createRow(["Until the start of", ...windows.map((window) => formatCell(window, "end_s", (timeS) => formatTime(timeS, periodS)))]),
    ...QUALITY_ROWS.map(([key, name, format]) => createRow([name, ...windows.map((window) => formatCell(window, key, format))])));
  const periods = quality.periods.filter((item) => item.is_mature).map((item) => ({ ...item, timeS: item.start_s, periodS }));
  const createLines = (...rows) => rows.map(([key, name], index) => [["local", "snapshot", "alone"][index], name, (item) => item[key]]);
  drawChart("detection-chart", periods, createLines(...QUALITY_ROWS.slice(2, 5)), formatShare);
  drawChart("level-chart", periods, createLines(...QUALITY_ROWS.slice(5, 7)), formatShare);
  setText("quality-detail", "Each row with an id and a time in the last 6 days is scored on arrival, before it trains. " +
    (maturityS ? `Its label counts after ${formatDuration(maturityS)}. ` : "") +
    (quality.batch_interval > 1 ? `One in ${quality.batch_interval} batches is evaluated. ` : "") +
    (quality.unevaluated_row_count ? `${quality.unevaluated_row_count} rows since the start were not evaluated. ` : "") +
    (recent?.fraud_weight > 1 ? "The frauds are estimated from a sample. " : "") + "Times are UTC.");
}

/** Return the relative change of the loss from the reference model's, or null without both. */
function compareLosses(status, model, reference) {
  const [loss, referenceLoss] = [status[`${model}_loss`], status[`${reference}_loss`]];
  return loss !== null && referenceLoss > 0 ? loss / referenceLoss - 1 : null;
}

/** Return the verdict's text and class. The local model contains the shared one, and "alone" does not. */
function getVerdict(status) {
  const fraudCount = status.loss_fraud_count;
  const againstAlone = compareLosses(status, "local", "alone");
  const againstBaseRate = compareLosses(status, "local", "base_rate");
  if (!(fraudCount >= MIN_VERDICT_FRAUD_COUNT)) {
    return [`Too early to tell: a verdict needs ${MIN_VERDICT_FRAUD_COUNT} frauds among the measured rows.`, ""];
  }
  if (againstAlone === null) return ["Too early to tell: the losses are not measured yet.", ""];
  const margin = Math.max(0.01, 0.35 / Math.sqrt(fraudCount));
  const difference = formatPercent(againstAlone);
  if (againstBaseRate > margin) {
    return [`The model is worse than a constant: its loss is ${formatPercent(againstBaseRate)} above the base rate's.`, "bad"];
  }
  if (againstAlone > margin) return [`Sharing hurts: the loss is ${difference} above training alone.`, "bad"];
  if (againstBaseRate > -margin) return ["No measurable gain over the base rate.", ""];
  if (againstAlone < -margin) return [`Sharing helps: the loss is ${difference} below training alone.`, "good"];
  return ["No measurable difference from training alone.", ""];
}

function showLosses(status) {
  const [text, className] = getVerdict(status);
  const formatChange = (change) => (change === null ? "–" : formatPercent(change, "exceptZero"));
  const lines = [];
  const ageS = status.loss_age_s;
  const end = ageS > MAX_CURRENT_LOSS_AGE_S ? `${formatDuration(ageS)} ago` : null;
  setText("verdict", end ? `As of the last rows, ${end}: ${text}` : text);
  getElement("verdict").className = `value ${end && className === "good" ? "" : className}`;
  setChildren("losses", ...Object.entries(MODEL_NAMES).map(([model, name]) => {
    lines.push([model, name, (sample) => compareLosses(sample.status, model, "base_rate")]);
    const change = formatChange(compareLosses(status, model, "base_rate"));
    const row = createRow([name, status[`${model}_loss`]?.toPrecision(3) ?? "–", change]);
    row.className = model;
    return row;
  }));
  drawChart("loss-chart", lossSamples, lines, formatChange);
  setText("loss-detail", `Lower is better. Measured on this member's ${end ? `rows until ${end},` : "last rows"} ` +
    `before training on them, with about ${formatInteger(status.loss_fraud_count)} frauds.`);
}

/** One table per kind, so that a narrow screen stacks them. */
function showRows(status) {
  setText("shared", `${formatInteger(status.shared_row_count)} shared, ${formatInteger(status.waiting_row_count)} waiting`);
  setChildren("rows", ...Object.entries(status.recent_rows).map(([kind, { counts, age_s: ageS }]) => {
    const rows = Object.entries(OUTCOME_NAMES).filter(([outcome]) => counts[outcome])
      .map(([outcome, name]) => createRow([name, formatInteger(counts[outcome])]));
    const age = rows.length === 0 ? "No recent rows" : ageS < 10 ? "Recent rows" : `Recent rows, until ${formatDuration(ageS)} ago`;
    const detail = createElement("p", `${age}. Share delay ${formatDuration(status.share_delay_s[kind])}.`);
    detail.className = "detail";
    return createElement("div", createElement("h3", kind), detail, createElement("table", ...rows));
  }));
}

function describeDownNeighbors({ down_neighbor_ids: ids }) {
  const names = ids.slice(0, MAX_NAMED_NEIGHBOR_COUNT).join(", ");
  const rest = ids.length > MAX_NAMED_NEIGHBOR_COUNT ? ` and ${ids.length - MAX_NAMED_NEIGHBOR_COUNT} more` : "";
  return ids.length ? ` Neighbors that are down: ${names}${rest}.` : "";
}

function listWarnings(status) {
  const unreachableCount = status.member_count - status.reachable_member_count;
  const [verdict, verdictClassName] = getVerdict(status);
  return [
    verdictClassName === "bad" && verdict,
    STATE_WARNINGS[status.state]?.concat(status.state === "isolated" ? describeDownNeighbors(status) : ""),
    ...status.warnings.map(({ message }) => `${message[0].toUpperCase()}${message.slice(1)}.`),
    qualityError,
    status.settings_error && `The settings were not applied: ${status.settings_error}`,
    status.is_ledger_failing && "Ledger writes are failing, which stops releases. Check the disk.",
    status.is_batch_log_failing && "Batch log writes or refits are failing, which stops ingest or local scores. Check the disk and the log.",
    status.is_rollback_unresolved &&
      "The data directory was restored or wiped. Scores are refused until the model has caught up.",
    status.neighbors.length > 0 && status.reachable_member_count < MIN_REACHABLE_SHARE * status.member_count &&
      `${unreachableCount} of ${status.member_count} members are unreachable. Run meshwell doctor.${describeDownNeighbors(status)}`,
    Math.abs(status.wall_clock_error_s) > CLOCK_ERROR_LIMIT_S &&
      `The wall clock differs from the alliance's by ${formatInteger(status.wall_clock_error_s)} s.`,
  ].filter(Boolean);
}

function showSpend({ epsilon_spent: spent, epsilon_cap: cap, delta }) {
  setText("spend", `epsilon ${formatNumber(spent)}, delta ${delta}`);
  setText("spend-detail", spent > cap
    ? `This holds for transactions shared before the cap was lowered to ${cap}. Nothing more is shared.`
    : `Within the cap of ${cap}. Each transaction is shared once, so this does not grow or run out.`);
}

function showStatus(status) {
  const { ingestRate, sentRate, receivedRate } = addSample(status);
  const transport = status.transport;
  const dueRoundCount = transport.round_count + transport.skipped_round_count;
  const warnings = listWarnings(status);
  const state = status.state.replaceAll("_", " ");
  setText("member-id", status.member_id);
  if (warnings.length) showState(`${state}, ${warnings.length} warning${warnings.length > 1 ? "s" : ""}`, "bad");
  else showState(state, state === "active" ? "good" : "");
  setChildren("warnings", ...warnings.map((text) => createElement("li", text)));
  showQuality(status);
  showLosses(status);
  showSpend(status);
  showRows(status);
  setText("round", `Round ${status.round === null ? "unknown" : formatInteger(status.round)}, ` +
    `${formatPercent(transport.on_time_round_count / (dueRoundCount || 1))} on time. ` +
    `Alliance file version ${status.alliance_version}.`);
  setText("reachable", `${status.reachable_member_count} of ${status.member_count}`);
  getElement("reachable-bar").value = status.reachable_member_count / status.member_count;
  setText("ingest-rate", `${formatNumber(ingestRate)} transactions/s`);
  setText("transactions", `${formatInteger(status.transaction_count)} acknowledged in total`);
  drawChart("ingest-chart", samples, [["local", "Transactions/s", (sample) => sample.ingestRate]], formatNumber);
  setChildren("neighbors", ...status.neighbors.map((neighbor) =>
    createRow([neighbor.id, neighbor.is_muted ? "muted" : neighbor.is_limited ? "limited" : neighbor.is_mixed ? "mixed" : "no release"])),
    ...status.down_neighbor_ids.map((id) => Object.assign(createRow([id, "down, or sharing nothing"]), { className: "bad" })));
  setText("traffic", sentRate === null ? "" :
    `Sending ${formatInteger(sentRate / 1000)} kB/s, receiving ${formatInteger(receivedRate / 1000)} kB/s`);
  getElement("status").hidden = false;
}

function requestToken(message) {
  getElement("status").hidden = true;
  getElement("token-form").hidden = false;
  getElement("token").focus();
  showState("", "");
  showError(message);
}

async function pollStatus(token) {
  // URLs are relative, so that the page also works behind a proxy with a path prefix.
  const sendRequest = (url) => fetch(url, {
    headers: { Authorization: `Bearer ${token}` },
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const readJson = (response) => (response.ok ? response.json() : Promise.reject(new Error(`HTTP ${response.status}`)));
  try {
    const response = await sendRequest("v1/status");
    if (response.status === 401 || response.status === 403) {
      return requestToken("The learner refused this token. It requires the monitor token.");
    }
    const [status, alertRate] = [await readJson(response), Number(getElement("alert-rate").value)];
    if (performance.now() - qualityTimeMs > QUALITY_INTERVAL_MS || quality.alert_rate !== alertRate) {
      try {
        quality = await readJson(await sendRequest(`v1/quality?alert_rate=${alertRate}`));
        [qualityTimeMs, qualityError] = [performance.now(), ""];
      } catch (error) {
        qualityError = `The quality report is unavailable (${error.message}). Retrying.`;
      }
    }
    showStatus(status);
    showError("");
  } catch (error) {
    showState("no answer", "bad");
    showError(`The learner does not answer (${error.message}). Retrying.`);
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS, token);
}

getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = getElement("token").value.trim();
  event.target.reset();
  event.target.hidden = true;
  pollStatus(token);
});
