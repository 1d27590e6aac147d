// Rule search, version history and diffs.

import {fetchJson, isTransient, reportErrors} from './api.js';
import {
  addClickListener, addSubmitListener, createCells, createElement, createFailureNotice, createPlaceholder,
  createSelectableRow, createTable, formatCount, formatDateTime, getElement, replaceContent, setEnabled,
} from './dom.js';
import {createActionBadge, createCountBadges, createDiffRows, createFields, createId} from './rule-format.js';

const PAGE_SIZE = 100;

const newestRequestById = new Map();
const failedLoadById = new Map();
let search;
let versions = [];
let selectedVersion = null;

export async function loadRules() {
  versions = [];
  failedLoadById.clear();
  await loadHistory();
  if (versions.length > 0) {
    await Promise.all([selectVersion(versions[0].version), searchRules()]);
  }
}

/** Repeats the loads that failed for a transient cause. */
export async function retryFailedLoads() {
  const loads = [...failedLoadById.values()];
  if (loads.length > 0) {
    await reportErrors(() => Promise.all(loads.map(load => load())));
  }
}

function recordFailure(id, error, load) {
  if (isTransient(error)) {
    failedLoadById.set(id, load);
  }
}

async function loadHistory() {
  failedLoadById.delete('history');
  const page = await fetchJson('v1/rules/history', {before_version: versions.at(-1)?.version ?? ''}).catch(error => {
    recordFailure('history', error, versions.length > 0 ? loadHistory : loadRules);
    throw error;
  });
  const oldestVersion = versions.at(-1)?.version ?? Infinity;
  versions.push(...page.versions.filter(entry => entry.version < oldestVersion));
  setEnabled('older-versions', versions.at(-1)?.version > 1);
  renderHistory();
}

function renderHistory() {
  const rows = versions.map(entry => createSelectableRow(
    entry.version,
    entry.version === selectedVersion,
    () => reportErrors(() => selectVersion(entry.version)),
    entry.version,
    formatDateTime(entry.created_at_millis),
    entry.approver ? `${entry.author}, approved by ${entry.approver}` : entry.author,
    createElement('span', {class: 'wrap'}, entry.comment),
    createCountBadges(entry)));
  replaceContent('history', rows.length > 0
    ? createTable(['Version', 'Time', 'Author', 'Comment', 'Rules'], rows)
    : createPlaceholder('The catalog has no version yet.'));
}

function selectVersion(version) {
  selectedVersion = version;
  renderHistory();
  getElement('from-version').value = version - versions.find(entry => entry.version === version).skipped_version_count - 1;
  getElement('to-version').value = version;
  return compareVersions();
}

/**
 * Replaces the element's old result, also with an error, after which load may be repeated. Returns null if a later request
 * for that element has started meanwhile.
 */
async function fetchForElement(id, path, parameters, load) {
  if (!failedLoadById.delete(id)) {
    replaceContent(id, createPlaceholder('Loading…'));
  }
  const request = fetchJson(path, parameters);
  newestRequestById.set(id, request);
  const [{reason: error}] = await Promise.allSettled([request]);
  if (newestRequestById.get(id) !== request) {
    return null;
  }
  if (error) {
    recordFailure(id, error, load);
    replaceContent(id, createFailureNotice(error));
  }
  return request;
}

const compareVersions = () => loadDiff({from: getElement('from-version').value, to: getElement('to-version').value});

async function loadDiff(parameters) {
  const diff = await fetchForElement('diff', 'v1/rules/diff', parameters, () => loadDiff(parameters));
  if (diff === null) {
    return;
  }
  const rows = createDiffRows(diff);
  const omittedCount = diff.added_count + diff.modified_count + diff.deleted_count - rows.length;
  getElement('diff').replaceChildren(
    rows.length > 0 ? createTable(['Change', 'Id', 'Fields'], rows) : createPlaceholder('These versions have the same rules.'),
    omittedCount > 0 ? createPlaceholder(`${formatCount(omittedCount)} more changes are not shown.`) : '');
}

const searchRules = () => loadMatches({text: getElement('search-text').value, version: getElement('search-version').value, offset: 0});

async function loadMatches(parameters) {
  getElement('match-count').textContent = '';
  setEnabled('previous-matches', false);
  setEnabled('next-matches', false);
  const result = await fetchForElement('matches', 'v1/rules/search', parameters, () => loadMatches(parameters));
  if (result === null) {
    return;
  }
  // Further pages come from the same version.
  search = {...parameters, version: result.version};
  const end = search.offset + result.rules.length;
  setEnabled('previous-matches', search.offset > 0);
  setEnabled('next-matches', end < result.match_count);
  const start = search.offset > 0 ? `${formatCount(search.offset + 1)} to ` : '';
  getElement('match-count').textContent = `${start}${formatCount(end)} of ${formatCount(result.match_count)} in version ${result.version}`;
  const rows = result.rules.map(rule => createElement('tr', {}, createCells(
    createId(rule),
    createActionBadge(rule),
    createFields(rule, ['id', 'action', 'mode', 'note']),
    createElement('span', {class: 'wrap muted'}, rule.note ?? ''))));
  getElement('matches').replaceChildren(rows.length > 0
    ? createTable(['Id', 'Action', 'Conditions', 'Note'], rows)
    : createPlaceholder('No rule mentions or matches this text.'));
}

addSubmitListener('compare', () => reportErrors(compareVersions));
addSubmitListener('search', () => reportErrors(searchRules));
addClickListener('older-versions', () => reportErrors(loadHistory));
for (const [id, step] of [['previous-matches', -PAGE_SIZE], ['next-matches', PAGE_SIZE]]) {
  addClickListener(id, () => reportErrors(() => loadMatches({...search, offset: search.offset + step})));
}
