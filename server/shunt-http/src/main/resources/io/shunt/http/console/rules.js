// Rule search, version history and diffs.

import {fetchJson, reportErrors} from './api.js';
import {
  createBadge, createCells, createElement, createPlaceholder, createSelectableRow, createTable, formatCount, getElement,
} from './dom.js';

let versions = [];
let selectedVersion = null;

export async function loadRules() {
  versions = [];
  await loadHistory();
  if (versions.length > 0) {
    await Promise.all([selectVersion(versions[0].version), searchRules()]);
  }
}

async function loadHistory() {
  const page = await fetchJson('v1/rules/history', {before_version: versions.at(-1)?.version ?? ''});
  const oldestVersion = versions.at(-1)?.version ?? Infinity;
  versions.push(...page.versions.filter(entry => entry.version < oldestVersion));
  getElement('older-versions').hidden = !(versions.at(-1)?.version > 1);
  renderHistory();
}

function renderHistory() {
  const rows = versions.map(entry => createSelectableRow(
    entry.version === selectedVersion,
    () => reportErrors(() => selectVersion(entry.version)),
    entry.version,
    new Date(entry.created_at_millis).toLocaleString('en-GB', {dateStyle: 'medium', timeStyle: 'short'}),
    entry.author,
    createElement('span', {class: 'wrap'}, entry.comment),
    [['green', '+', entry.added_count], ['amber', '~', entry.modified_count], ['red', '−', entry.deleted_count]]
      .filter(([, , count]) => count > 0)
      .map(([color, sign, count]) => createBadge(color, sign + formatCount(count)))));
  getElement('history').replaceChildren(rows.length > 0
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

/** Returns null if the form has changed by the time of the response, which a later request then answers. */
async function fetchForForm(path, readParameters) {
  const parameters = readParameters();
  const response = await fetchJson(path, parameters);
  return JSON.stringify(parameters) === JSON.stringify(readParameters()) ? response : null;
}

async function compareVersions() {
  const diff = await fetchForForm('v1/rules/diff', () => ({from: getElement('from-version').value, to: getElement('to-version').value}));
  if (diff === null) {
    return;
  }
  const createRow = (color, kind, rule, fields) => createElement('tr', {}, createCells(createBadge(color, kind), createId(rule), fields));
  const rows = [
    ...diff.modified.map(({before, after}) => createRow('amber', 'modified', after, createChangedFields(before, after))),
    ...diff.deleted.map(rule => createRow('red', 'deleted', rule, createFields(rule, ['id']))),
    ...diff.added.map(rule => createRow('green', 'added', rule, createFields(rule, ['id']))),
  ];
  const omittedCount = diff.added_count + diff.modified_count + diff.deleted_count - rows.length;
  getElement('diff').replaceChildren(
    rows.length > 0 ? createTable(['Change', 'Id', 'Fields'], rows) : createPlaceholder('These versions have the same rules.'),
    omittedCount > 0 ? createPlaceholder(`${formatCount(omittedCount)} more changes are not shown.`) : '');
}

async function searchRules() {
  const result = await fetchForForm('v1/rules/search', () => ({text: getElement('search-text').value, version: getElement('search-version').value}));
  if (result === null) {
    return;
  }
  getElement('match-count').textContent =
    `${formatCount(result.rules.length)} of ${formatCount(result.match_count)} in version ${result.version}`;
  const rows = result.rules.map(rule => createElement('tr', {}, createCells(
    createId(rule),
    createBadge(rule.action === 'block' ? 'red' : 'amber', rule.action),
    createFields(rule, ['id', 'action', 'note']),
    createElement('span', {class: 'wrap muted'}, rule.note ?? ''))));
  getElement('matches').replaceChildren(rows.length > 0
    ? createTable(['Id', 'Action', 'Conditions', 'Note'], rows)
    : createPlaceholder('No rule contains this text.'));
}

const formatValue = value => [value ?? []].flat().join(' | ');

const createId = rule => createElement('code', {class: 'wrap'}, rule.id);

const createField = (name, ...content) => createElement('span', {class: 'field'}, createElement('span', {class: 'muted'}, name), ' ', ...content);

function createFields(rule, omittedNames) {
  return Object.entries(rule).filter(([name]) => !omittedNames.includes(name))
    .map(([name, value]) => createField(name, formatValue(value)));
}

function createChangedFields(before, after) {
  return Object.keys({...before, ...after})
    .filter(name => JSON.stringify(before[name]) !== JSON.stringify(after[name]))
    .map(name => createField(name, createElement('del', {}, formatValue(before[name])), ' ', createElement('ins', {}, formatValue(after[name]))));
}

for (const [id, action] of [['compare', compareVersions], ['search', searchRules]]) {
  getElement(id).addEventListener('submit', event => {
    event.preventDefault();
    reportErrors(action);
  });
}
getElement('older-versions').addEventListener('click', () => reportErrors(loadHistory));
