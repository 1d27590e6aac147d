// The display of rules and of their changes.

import {createBadge, createCells, createElement, formatCount} from './dom.js';

const formatValue = value => [value ?? []].flat().join(' | ');

export const createId = rule => createElement('code', {class: 'wrap'}, rule.id);

export const createActionBadge = rule => rule.mode === 'shadow'
  ? createBadge('gray', `shadow ${rule.action}`)
  : createBadge(rule.action === 'block' ? 'red' : 'amber', rule.action);

const createField = (name, ...content) => createElement('span', {class: 'field'}, createElement('span', {class: 'muted'}, name), ' ', ...content);

export function createFields(rule, omittedNames) {
  return Object.entries(rule).filter(([name]) => !omittedNames.includes(name))
    .map(([name, value]) => createField(name, formatValue(value)));
}

function createChangedFields(before, after) {
  return Object.keys({...before, ...after})
    .filter(name => JSON.stringify(before[name]) !== JSON.stringify(after[name]))
    .map(name => createField(name, ...createChangedItems([before[name] ?? []].flat(), [after[name] ?? []].flat())));
}

function createChangedItems(before, after) {
  const removed = [...new Set(before).difference(new Set(after))];
  const added = [...new Set(after).difference(new Set(before))];
  const keptCount = new Set(after).size - added.length;
  const note = removed.length + added.length === 0 ? 'reordered' : `${formatCount(keptCount)} unchanged`;
  return [
    createElement('del', {}, formatValue(removed)), ' ', createElement('ins', {}, formatValue(added)),
    keptCount > 0 ? createElement('span', {class: 'muted'}, ` (${note})`) : null,
  ];
}

export function createDiffRows(diff) {
  const createRow = (color, kind, rule, fields) => createElement('tr', {}, createCells(createBadge(color, kind), createId(rule), fields));
  return [
    ...diff.modified.map(({before, after}) => createRow('amber', 'modified', after, createChangedFields(before, after))),
    ...diff.deleted.map(rule => createRow('red', 'deleted', rule, createFields(rule, ['id']))),
    ...diff.added.map(rule => createRow('green', 'added', rule, createFields(rule, ['id']))),
  ];
}

export const createCountBadges = change => [['green', '+', change.added_count], ['amber', '~', change.modified_count], ['red', '−', change.deleted_count]]
  .filter(([, , count]) => count > 0)
  .map(([color, sign, count]) => createBadge(color, sign + formatCount(count)));
