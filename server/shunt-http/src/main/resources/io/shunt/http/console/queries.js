// Recent replanned and missed queries, and the timeline of the selected one.

import {fetchJson, isTransient} from './api.js';
import {
  addSubmitListener, createBadge, createCells, createElement, createFacts, createFailureNotice, createPlaceholder, createSelectableRow,
  createSvgElement, createTable, formatCount, formatMillis, formatNumber, formatTime, getElement, replaceContent, roundUpToStep,
} from './dom.js';

const MAX_LISTED_ATTEMPT_COUNT = 200;
const MAX_LISTED_REVISION_COUNT = 50;
const MAX_LISTED_PLAN_COUNT = 6;
const ROW_HEIGHT = 22;
const AXIS_HEIGHT = 22;
const LABEL_WIDTH = 190;
const OUTCOME_WIDTH = 180;
const COLOR_BY_OUTCOME = {completed: 'green', superseded: 'amber', unfinished: 'gray'};
const LINK_PREFIX = '#query=';

let recentQueries = [];
let selectedId = null;
let needsReload = false;

export async function renderQueries(queries) {
  // The list holds still while it is being pointed at or navigated.
  if (recentQueries.length === 0 || !getElement('queries').matches(':hover, :has(:focus-visible)')) {
    recentQueries = queries;
    renderList();
  }
  const linkedId = location.hash.startsWith(LINK_PREFIX) ? location.hash.slice(LINK_PREFIX.length) : '';
  if (linkedId !== '' && linkedId !== selectedId) {
    await selectQuery(linkedId);
  } else if (needsReload) {
    await loadDetail(selectedId);
  } else if (selectedId === null) {
    if (queries.length > 0) {
      await selectQuery(queries[0].query_id);
    } else {
      getElement('timeline').replaceChildren(createPlaceholder('The timeline of a replanned or missed query appears here.'));
    }
  }
}

function renderList() {
  const filter = getElement('query-filter').value;
  const rows = recentQueries
    .filter(query => filter === 'all' || (filter === 'missed' ? query.failure : query.replan_count > 0))
    .map(query => createSelectableRow(
      query.query_id,
      query.query_id === selectedId,
      () => openQuery(query.query_id),
      formatTime(query.ended_at_millis), query.sweep ? 'sweep' : 'screen', query.coordinator,
      formatMillis(query.elapsed_ms), query.replan_count, createOutcomeBadge(query)));
  replaceContent('queries', rows.length > 0
    ? createTable(['Time', 'Type', 'Coordinator', 'Latency', 'Replans', 'Outcome'], rows)
    : createPlaceholder('No recent query is of this kind.'));
}

const createOutcomeBadge = query => query.failure ? createBadge('red', query.failure.code) : createBadge('green', 'answered');

/** Selects a query and puts it in the page's address, which can then be reloaded or shared. */
function openQuery(queryId) {
  history.replaceState(null, '', LINK_PREFIX + queryId);
  selectQuery(queryId);
}

async function selectQuery(queryId) {
  selectedId = queryId;
  renderList();
  await loadDetail(queryId);
}

async function loadDetail(queryId) {
  needsReload = false;
  const {queries, error} = await fetchJson('v1/traces', {query_id: queryId}).catch(error => ({error}));
  if (selectedId !== queryId) {
    return;
  }
  if (error) {
    needsReload = isTransient(error);
    replaceContent('timeline', createFailureNotice(error));
  } else if (queries.length === 0) {
    needsReload = true;
    replaceContent('timeline', createPlaceholder(
      `No reachable coordinator has query ${queryId}. Only recent missed and replanned queries are kept.`));
  } else {
    replaceContent('timeline', ...createDetail(queries));
  }
}

/** The first record describes the whole query. The others are its further attempts and parts. */
function createDetail(records) {
  const [query] = records;
  return [
    createElement('h2', {}, createElement('span', {}, 'Query ', createElement('code', {}, query.query_id)), createOutcomeBadge(query)),
    createElement('dl', {class: 'facts'},
      createFacts([['Latency', formatMillis(query.elapsed_ms)], ['Error', query.failure?.message ?? null]])),
    ...(query.explain === undefined
      ? [createPlaceholder('This query has no timeline: it ended before it was planned, or was not sampled.')]
      : records.flatMap(createTraceDetail)),
  ];
}

function createTraceDetail(record, index) {
  const {explain} = record;
  return [
    createElement('dl', {class: 'facts'}, createFacts([
      ['Coordinator', record.coordinator],
      ['Time left on arrival', formatMillis(explain.deadline_ms)],
      ['Rule version', explain.pinned_ms === null ? 'not pinned' : `${record.rule_version}, pinned at ${formatMillis(explain.pinned_ms)}`],
      ['Plan', explain.logical_plan],
      ['Reused rows', formatReuse(explain.reuse)],
      ['Error', index > 0 ? record.failure?.message ?? null : null],
    ])),
    createTimeline(explain),
    ...createPlans(explain.plans),
  ];
}

/** Puts the plans that an observation ended first, because a wide sweep has one for each part. */
function createPlans(plans) {
  const listedPlans = plans.length <= MAX_LISTED_PLAN_COUNT
    ? plans
    : plans.toSorted((first, second) => (first.ended_by === '') - (second.ended_by === '')).slice(0, MAX_LISTED_PLAN_COUNT);
  const omittedCount = plans.length - listedPlans.length;
  return [
    ...listedPlans.map(createPlan),
    ...(omittedCount > 0 ? [createElement('p', {class: 'muted'}, `${formatCount(omittedCount)} more plans are not shown.`)] : []),
  ];
}

function createPlan(plan) {
  const {cost} = plan;
  const rows = plan.choices.map(choice => createElement('tr', {}, createCells(
    choice.subject,
    formatAlternative(choice.chosen),
    choice.rejected.map(formatAlternative).join(', '),
    `${choice.statistic} = ${choice.estimate}`,
    `${choice.valid_from} to ${choice.valid_to}`)));
  return createElement('div', {class: 'scroll'},
    createElement('dl', {class: 'facts'}, createFacts([
      ['Physical plan', `on ${plan.coordinator} from ${formatMillis(plan.at_ms)}`],
      ['Fragments', plan.fragments.join('; ')],
      ['Cost of a row', `${formatNumber(cost.cpu_us)} µs of CPU, ${formatNumber(cost.wait_us)} µs of waiting, ${formatNumber(cost.bytes)} bytes`],
      ['Ended by', plan.ended_by || null],
    ])),
    rows.length > 0 ? createTable(['Choice', 'Chosen (cost)', 'Rejected (cost)', 'Estimate', 'Validity range'], rows) : null);
}

const formatAlternative = ({name, cost}) => `${name} (${cost === null ? 'infeasible' : formatNumber(cost.total_us)})`;

/** Returns null if the query computed all of its rows. */
function formatReuse(reuse) {
  return [
    [reuse.cached_row_count, 'cached'],
    [reuse.rebased_row_count, 'rebased'],
    [reuse.shared_row_count, 'from running queries'],
    [reuse.score_hit_count, 'with scores alone'],
  ].filter(([count]) => count > 0).map(([count, label]) => `${formatCount(count)} ${label}`).join(', ') || null;
}

function createTimeline(explain) {
  const attempts = selectAttempts(explain);
  const omittedCount = explain.attempts.length - attempts.length;
  const revisions = explain.revisions.slice(0, MAX_LISTED_REVISION_COUNT);
  return createElement('div', {class: 'scroll'},
    createAttemptChart(explain, attempts, revisions),
    omittedCount > 0 ? createElement('p', {class: 'muted'}, `${formatCount(omittedCount)} more attempts are not shown.`) : null,
    createElement('ol', {class: 'revisions'}, revisions.map(createRevisionItem)));
}

/** Puts the attempts that a replan replaced or added first if a wide query has too many to show at a glance. */
function selectAttempts(explain) {
  if (explain.attempts.length <= 12) {
    return explain.attempts;
  }
  const replacedIds = new Set(explain.revisions.flatMap(revision => revision.replaced_attempts));
  const getRank = attempt => replacedIds.has(attempt.id) || attempt.revision > 0 || attempt.outcome !== 'completed' ? 0 : 1;
  return explain.attempts.toSorted((first, second) => getRank(first) - getRank(second)).slice(0, MAX_LISTED_ATTEMPT_COUNT);
}

function createAttemptChart(explain, attempts, revisions) {
  const width = Math.max(560, getElement('timeline').clientWidth - 48);
  const height = AXIS_HEIGHT + attempts.length * ROW_HEIGHT + 4;
  const spanMillis = Math.max(explain.elapsed_ms, 0.1);
  const getX = millis => LABEL_WIDTH + Math.min(1, millis / spanMillis) * (width - LABEL_WIDTH - OUTCOME_WIDTH);
  const step = roundUpToStep(spanMillis / 6);
  const ticks = Array.from({length: Math.floor(spanMillis / step) + 1}, (_, index) => index * step).flatMap(millis => [
    createSvgElement('line', {class: 'grid', x1: getX(millis), x2: getX(millis), y1: AXIS_HEIGHT - 4, y2: height}),
    createSvgElement('text', {x: getX(millis), y: 11, 'text-anchor': 'middle'}, millis === 0 ? '0 ms' : formatNumber(millis)),
  ]);
  const markers = revisions.filter(revision => revision.index > 0).map(revision => createSvgElement('line',
    {class: 'revision', x1: getX(revision.at_ms), x2: getX(revision.at_ms), y1: AXIS_HEIGHT - 6, y2: height},
    createSvgElement('title', {}, `Revision ${revision.index}: ${revision.reason}`)));
  const rows = attempts.map((attempt, index) => {
    const y = AXIS_HEIGHT + index * ROW_HEIGHT;
    const startX = getX(attempt.start_ms);
    const endMillis = attempt.end_ms ?? spanMillis;
    const color = COLOR_BY_OUTCOME[attempt.outcome] ?? 'red';
    const createBar = (kind, fromX) => createSvgElement('rect',
      {class: `${kind} ${color}`, x: fromX, y: y + 4, width: Math.max(3, getX(endMillis) - fromX), height: 12, rx: 3});
    return createSvgElement('g', {class: 'attempt'},
      createSvgElement('title', {}, `Attempt ${attempt.id} of revision ${attempt.revision}: `
        + `${formatMillis(endMillis - attempt.start_ms)}, estimated ${formatMillis(attempt.estimated_ms ?? 0)}; `
        + `CPU ${formatMillis(attempt.actual_cpu_ms ?? 0)}, estimated ${formatMillis(attempt.estimated_cpu_ms ?? 0)}`),
      createSvgElement('text', {class: 'label', x: 0, y: y + 14}, attempt.node),
      createSvgElement('text', {x: LABEL_WIDTH - 14, y: y + 14, 'text-anchor': 'end'}, attempt.operator),
      createBar('waiting', startX),
      attempt.first_reply_ms === null ? null : createBar('replying', getX(attempt.first_reply_ms)),
      createSvgElement('text', {x: width - OUTCOME_WIDTH + 14, y: y + 14},
        `${attempt.committed_row_count}/${attempt.row_count} rows, ${attempt.outcome}`));
  });
  return createSvgElement('svg', {width, height, role: 'img', 'aria-label': 'Attempts over time'}, ticks, rows, markers);
}

function createRevisionItem(revision) {
  const kept = revision.kept_row_count > 0 ? [`kept ${formatCount(revision.kept_row_count)} rows`] : [];
  return createElement('li', {},
    createElement('span', {class: 'muted'}, formatMillis(revision.at_ms)),
    createBadge(revision.index === 0 ? 'gray' : 'violet', revision.trigger),
    createElement('span', {}, revision.reason, ' ', createElement('span', {class: 'muted'}, [...revision.rewrites, ...kept].join('; '))));
}

getElement('query-filter').addEventListener('change', renderList);
addSubmitListener('query-search', () => openQuery(encodeURIComponent(getElement('query-id').value.trim().toLowerCase() || '?')));
