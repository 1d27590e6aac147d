// Reviewing, approving, rejecting and creating proposals.

import {LONG_TIMEOUT_MILLIS, fetchJson, isTransient, postJson, reportErrors} from './api.js';
import {
  addClickListener, addSubmitListener, createBadge, createCells, createElement, createFacts, createFailureNotice, createPlaceholder,
  createSelectableRow, createTable, formatCount, formatDateTime, getElement, replaceContent, setEnabled,
} from './dom.js';
import {createCountBadges, createDiffRows} from './rule-format.js';

const PATH = 'v1/rules/proposals';
const PAGE_SIZE = 1000;
const MAX_LISTED_SCAN_COUNT = 100;
const PENDING_STATES = ['open', 'scheduled', 'conflicted'];
const COLOR_BY_STATE = {open: 'amber', scheduled: 'green', conflicted: 'red', applied: 'gray', rejected: 'gray'};

let proposals = [];

/** The selected proposal's id, and the offset of its diff. Each selection is a new object, so a late response is recognized. */
let selection = null;

/** Kept until the form changes, so that submitting it again after a timeout creates no second proposal. */
let draftKey = null;

const fetchProposals = async () => (await fetchJson(PATH, {state: getElement('proposal-filter').value})).proposals;

const findSelectedState = () => proposals.find(proposal => proposal.proposal_id === selection?.id)?.state;

export async function loadProposals() {
  proposals = await fetchProposals();
  renderList();
  const id = selection?.id ?? proposals[0]?.proposal_id;
  if (id !== undefined) {
    await selectProposal(id, 0);
  }
}

/** Updates the list, and loads the selected proposal again only if its state has changed or its load has failed. */
export async function refreshProposals() {
  const previousProposals = proposals;
  const latestProposals = await fetchProposals();
  if (proposals !== previousProposals) {
    return;
  }
  const previousState = findSelectedState();
  if (JSON.stringify(latestProposals) !== JSON.stringify(proposals)) {
    proposals = latestProposals;
    renderList();
  }
  if (selection !== null && (findSelectedState() !== previousState || selection.needsRetry)) {
    await selectProposal(selection.id, selection.offset);
  }
}

const createStateBadge = proposal => createBadge(COLOR_BY_STATE[proposal.state], proposal.state);

function renderList() {
  const rows = proposals.map(proposal => createSelectableRow(
    proposal.proposal_id,
    proposal.proposal_id === selection?.id,
    () => reportErrors(() => selectProposal(proposal.proposal_id, 0)),
    proposal.proposal_id,
    createStateBadge(proposal),
    proposal.proposer,
    createElement('span', {class: 'wrap'}, proposal.comment),
    createCountBadges(proposal)));
  replaceContent('proposal-list', rows.length > 0
    ? createTable(['Id', 'State', 'Proposer', 'Comment', 'Rules'], rows)
    : createPlaceholder('There is no such proposal.'));
}

function enableActions(state) {
  setEnabled('approve-proposal', state === 'open');
  ['reject-proposal', 'preview-proposal'].forEach(id => setEnabled(id, PENDING_STATES.includes(state)));
}

/** A proposal can be approved only while its diff is on display. */
async function selectProposal(id, offset) {
  const current = selection = {id, offset};
  renderList();
  enableActions(null);
  ['previous-changes', 'next-changes'].forEach(button => setEnabled(button, false));
  ['proposal-facts', 'proposal-effect'].forEach(element => replaceContent(element));
  replaceContent('proposal-diff', createPlaceholder('Loading…'));
  const [{value: proposal, reason: error}] = await Promise.allSettled([fetchJson(`${PATH}/${id}`, {offset, limit: PAGE_SIZE})]);
  if (current === selection) {
    if (error) {
      replaceContent('proposal-diff', createFailureNotice(error));
      current.needsRetry = isTransient(error);
      // A recovery may have lost its base.
      setEnabled('reject-proposal', true);
    } else {
      renderProposal(proposal, offset);
    }
  }
}

function renderProposal(proposal, offset) {
  replaceContent('proposal-facts', ...createFacts([
    ['Proposal', proposal.proposal_id],
    ['State', createStateBadge(proposal)],
    ['Proposer', proposal.proposer],
    ['Created', formatDateTime(proposal.created_at)],
    ['Activates', proposal.activate_at ?? null],
    ['Base version', proposal.base_version],
    ['Approver', proposal.approver ?? null],
    ['Rejecter', proposal.rejecter ?? null],
    ['Version', proposal.version ?? null],
    ['Rules', createCountBadges(proposal)],
    ['Comment', proposal.comment || null],
    ['Reason', proposal.reason ?? null],
  ]));
  const rows = createDiffRows(proposal);
  const omittedCount = proposal.added_count + proposal.modified_count + proposal.deleted_count - rows.length;
  const isRejected = proposal.state === 'rejected';
  replaceContent('proposal-diff',
    omittedCount > 0 && !isRejected ? createPlaceholder(`${formatCount(omittedCount)} more changes are on other pages.`) : '',
    rows.length > 0
      ? createTable(['Change', 'Id', 'Fields'], rows)
      : createPlaceholder(isRejected ? 'A rejected proposal keeps no diff.' : 'No rule differs.'));
  setEnabled('previous-changes', offset > 0);
  setEnabled('next-changes', !isRejected && offset + PAGE_SIZE < Math.max(proposal.added_count, proposal.modified_count, proposal.deleted_count));
  enableActions(proposal.state);
}

/** A refusal can change the proposal too, so it is loaded again in any case. */
async function decideProposal(action, body) {
  enableActions(null);
  try {
    await postJson(`${PATH}/${selection.id}/${action}`, body);
    getElement('rejection-reason').value = '';
  } finally {
    await loadProposals();
  }
}

async function previewEffect() {
  const current = selection;
  const minutes = Number(getElement('preview-window').value);
  const from = minutes > 0 ? new Date(Date.now() - minutes * 60_000).toISOString() : '';
  replaceContent('proposal-effect', createPlaceholder('Reading the stored scans…'));
  const content = await fetchJson(`${PATH}/${current.id}/preview`, {from}, LONG_TIMEOUT_MILLIS)
    .then(createEffect, error => [createFailureNotice(error)]);
  if (current === selection) {
    replaceContent('proposal-effect', ...content);
  }
}

function createEffect(result) {
  const changed = result.rows.filter(row => row.previous_verdict !== row.verdict);
  const rows = changed.slice(0, MAX_LISTED_SCAN_COUNT).map(row => createElement('tr', {},
    createCells(row.parcel, row.station, row.previous_verdict, row.verdict, createElement('span', {class: 'wrap'}, row.rule_ids.join(', ')))));
  return [
    createPlaceholder(`${formatCount(changed.length)} of ${formatCount(result.row_count)} scans would change verdict.`),
    rows.length > 0 ? createTable(['Parcel', 'Station', 'Before', 'After', 'Rules'], rows) : '',
  ];
}

async function proposeChange() {
  const time = getElement('draft-time').value;
  draftKey ??= crypto.randomUUID();
  const created = await postJson(PATH, {
    idempotency_key: draftKey,
    comment: getElement('draft-comment').value,
    activate_at: time === '' ? null : new Date(time).toISOString(),
    ...JSON.parse(getElement('draft-change').value),
  });
  draftKey = null;
  getElement('draft').reset();
  selection = {id: created.proposal_id, offset: 0};
  await loadProposals();
}

getElement('proposal-filter').addEventListener('change', () => reportErrors(loadProposals));
getElement('draft').addEventListener('input', () => draftKey = null);
addSubmitListener('draft', () => reportErrors(proposeChange));
addClickListener('refresh-proposals', () => reportErrors(loadProposals));
addClickListener('preview-proposal', previewEffect);
addClickListener('approve-proposal', () => reportErrors(() => decideProposal('approve', {})));
addClickListener('reject-proposal', () => reportErrors(() => decideProposal('reject', {reason: getElement('rejection-reason').value})));
for (const [id, step] of [['previous-changes', -PAGE_SIZE], ['next-changes', PAGE_SIZE]]) {
  addClickListener(id, () => reportErrors(() => selectProposal(selection.id, selection.offset + step)));
}
