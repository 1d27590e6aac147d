// Recall jobs: their list, and the rows of the selected one.

import {deleteJson, fetchJson, postJson, reportErrors} from './api.js';
import {
  addClickListener, addSubmitListener, createBadge, createCells, createElement, createFailureNotice, createPlaceholder,
  createSelectableRow, createTable, formatCount, getElement, replaceContent, setEnabled,
} from './dom.js';

const COLOR_BY_STATE = {running: 'amber', succeeded: 'green', failed: 'red', cancelled: ''};
const COLOR_BY_VERDICT = {clear: 'green', inspect: 'amber', block: 'red'};

let selectedId = null;
/** The state of the selected job when its rows were last loaded. */
let loadedState = null;
let nextCursor = null;
let latestLoad = null;

const createVerdict = verdict => createBadge(COLOR_BY_VERDICT[verdict], verdict);

const formatOrigin = job => [job.since_version && `version ${job.since_version}`, job.since_scorer_digest && `scorers ${job.since_scorer_digest}`]
  .filter(Boolean).join(', ');

export async function loadRecalls() {
  const {recalls} = await fetchJson('v1/recalls');
  const rows = recalls.map(job => createSelectableRow(
    job.recall_id, job.recall_id === selectedId, () => selectJob(job.recall_id),
    job.recall_id, createBadge(COLOR_BY_STATE[job.state], job.state), `${Math.round(100 * job.progress)}%`, formatOrigin(job),
    job.listed_row_count === undefined ? '' : formatCount(job.listed_row_count), job.created_at, job.author,
    job.error?.message ?? job.stall_reason ?? ''));
  replaceContent('recall-list', rows.length > 0
    ? createTable(['Job', 'State', 'Progress', 'Since', 'Changed', 'Created', 'Author', 'Message'], rows)
    : createPlaceholder('No recall job yet.'));
  const state = recalls.find(job => job.recall_id === selectedId)?.state ?? null;
  setEnabled('recall-cancel', state === 'running');
  if (state !== null && state !== loadedState) {
    loadedState = state;
    await loadPage('');
  }
}

function selectJob(recallId) {
  selectedId = recallId;
  loadedState = null;
  reportErrors(loadRecalls);
}

function renderPage(page) {
  nextCursor = page.cursor ?? null;
  setEnabled('recall-next', nextCursor !== null);
  if (page.state !== 'succeeded') {
    replaceContent('recall-rows', createPlaceholder('Only a job that has succeeded has rows.'));
    return;
  }
  const rows = [
    ...page.rows.map(row => [
      row.parcel, row.station, row.id, createVerdict(row.previous_verdict), createVerdict(row.verdict), row.rule_ids.join(', ')]),
    ...page.failed_rows.map(row => [row.parcel, row.station, row.id, '', 'none', `${row.scorer}: ${row.message}`]),
  ].map(contents => createElement('tr', {}, createCells(...contents)));
  replaceContent('recall-rows',
    createPlaceholder(`${formatCount(page.listed_row_count)} of ${formatCount(page.row_count)} scans changed under version ${page.rule_version}.`),
    ...rows.length > 0 ? [createTable(['Parcel', 'Station', 'Scan', 'Before', 'Now', 'Rules'], rows)] : []);
}

async function loadPage(cursor) {
  const load = fetchJson(`v1/recalls/${selectedId}`, {cursor});
  latestLoad = load;
  setEnabled('recall-next', false);
  const render = await load.then(
    page => () => renderPage(page),
    error => () => replaceContent('recall-rows', createFailureNotice(error)));
  if (load === latestLoad) {
    render();
  }
}

/** Shows a refusal beside the form, because each poll clears the banner. */
async function showOutcome(request) {
  replaceContent('recall-refusal');
  await request.then(
    job => selectJob(job.recall_id),
    error => replaceContent('recall-refusal', createFailureNotice(error)));
}

addSubmitListener('recall-start', () => showOutcome(postJson('v1/recalls', {
  since_version: getElement('recall-version').valueAsNumber || undefined,
  since_scorer_digest: getElement('recall-digest').value.trim() || undefined,
})));
addClickListener('recall-cancel', () => showOutcome(deleteJson(`v1/recalls/${selectedId}`)));
addClickListener('recall-next', () => loadPage(nextCursor));
