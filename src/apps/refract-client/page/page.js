// Shows the program's state, and passes the user's wishes on. All words come from words.json.

const $ = id => document.getElementById(id);
const words = await (await fetch('words.json')).json();
const languages = Object.keys(words.language_name);
const moods = {
  connected: 'good', connecting: 'wait', pages_wait: 'wait', little_room: 'wait',
  off: 'plain', gone: 'plain', wiped: 'plain',
};

// The program reads no longer text, and a browser takes minutes to lay out some that long.
const kLongest = 8 << 20;
const kLongestShown = 20_000;
const kPatienceMs = 5000;

let state = {state: 'off'};
// A call has long had no answer, so `state` may no longer be true.
let isSilent = false;
// All of the pasted text, if the field shows only its start.
let longText = null;
// What the pasted text holds, or what is wrong with it.
let offer = null;
let failure = null;
let language = navigator.languages.map(tag => tag.split('-')[0]).find(
    tag => languages.includes(tag)) ?? 'en';

const pasted = () => longText ?? $('text').value;
const hasEnded = () => state.state === 'gone' || state.state === 'wiped';
const number = value => new Intl.NumberFormat(language, {maximumFractionDigits: 1}).format(value);

function say(key, numbers = {}) {
  return words[key][language].replace(/{(\w+)}/g, (_, name) => number(numbers[name]));
}

// A screen reader would speak a text again if it were set again, and a selection would be lost.
function write(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

function show(conditions) {
  for (const [id, isShown] of Object.entries(conditions)) $(id).hidden = !isShown;
}

function renderOffer() {
  show({flaw: offer?.error, offer: offer?.publisher, pick: !offer?.publisher});
  if (offer?.error) {
    write($('flaw'), `${say(`error_${offer.error}`)} ${offer.detail ?? ''}`);
  } else if (offer) {
    const kind = !state.publisher ? 'first' : state.publisher === offer.publisher ? 'same' : 'other';
    $('offer').dataset.kind = kind;
    write($('offer-words'), say(`offer_${kind}`));
    write($('offer-code'), offer.publisher);
    write($('accept'), say(kind === 'same' ? 'connect' : 'accept'));
    show({'offer-warning': kind !== 'same', replacing: kind === 'other'});
    $('accept').disabled = kind === 'other' && !$('replace').checked;
  }
}

function render() {
  Object.assign(document.documentElement, {lang: language, dir: language === 'fa' ? 'rtl' : 'ltr'});
  for (const each of document.querySelectorAll('[data-words]')) write(each, say(each.dataset.words));
  $('languages').ariaLabel = say('language');
  for (const button of $('languages').children) button.ariaPressed = button.lang === language;

  const runs = !hasEnded() && state.state !== 'off';
  const isCapped = runs && state.cap && state.spent >= state.cap;
  const name = isSilent ? 'silent' : isCapped ? 'capped' : state.state;
  $('status').dataset.mood = moods[name] ?? 'bad';
  write($('state'), say(`state_${name}`));
  write($('advice'), say(`advice_${name}`, {wait: state.wait}));
  write($('spent'), say(state.cap ? 'spent_of' : 'spent',
                        {spent: state.spent / 1e6, cap: state.cap / 1e6}));
  write($('paste'), say(state.publisher ? 'paste_another' : 'paste'));
  write($('proxy'), state.proxy ?? '');
  write($('publisher'), state.publisher ?? '');

  const error = hasEnded() ? null : failure ?? (state.has_no_browser ? {error: 'no_browser'} : null);
  write($('error-words'), error ? say(`error_${error.error}`) : '');
  write($('error-detail'), error?.detail ?? '');
  const hadFocus = $('status').contains(document.activeElement) && document.activeElement;
  show({
    all: true, purpose: !state.publisher && !hasEnded(),
    status: state.publisher || hasEnded() || isSilent,
    connect: state.publisher && state.state === 'off', browse: runs,
    'browse-help': runs, disconnect: runs, error, 'error-detail': error?.detail,
    data: state.publisher, invitation: !hasEnded(), more: !hasEnded(), 'proxy-line': runs,
    'publisher-line': state.publisher,
  });
  if (hadFocus?.hidden) $(runs ? 'browse' : 'connect').focus();
  renderOffer();
}

// One at a time, so that no earlier answer overtakes a later one.
let lastCall = Promise.resolve();
// A browser cuts its requests when the network changes, so one miss does not show an end.
let misses = 0;
function call(action, body = {}) {
  return lastCall = lastCall.then(async () => {
    if (hasEnded()) return {};
    const watch = setTimeout(() => { isSilent = true; render(); }, kPatienceMs);
    try {
      const answer = await (await fetch(action, {method: 'POST', body: JSON.stringify(body)})).json();
      state = answer.status;
      misses = 0;
      return answer;
    } catch (error) {
      if (++misses >= 4) state = {state: 'gone'};
      return {error: 'other', detail: String(error)};
    } finally {
      clearTimeout(watch);
      isSilent = false;
    }
  });
}

function conclude(answer) {
  failure = answer.error ? answer : null;
  render();
  if (failure) $('error').scrollIntoView({block: 'nearest'});
  return !failure;
}

const act = async (action, body) => conclude(await call(action, body));

async function readText() {
  const text = pasted();
  offer = null;
  $('replace').checked = false;
  render();
  if (!text.trim()) return;
  const answer = new Blob([text]).size > kLongest ? {error: 'too_long'} : await call('read', {text});
  if (text === pasted()) offer = answer;
  render();
}

function setText(text) {
  longText = text.length > kLongestShown ? text : null;
  $('text').value = longText ? `${text.slice(0, 200)}…` : text;
  return readText();
}

async function readFile(file) {
  if (!file) return;
  $('invitation').open = true;
  const isPicture = file.type.startsWith('image/');
  await setText(isPicture ? '' : await file.slice(0, kLongest + 1).text());
  if (isPicture) offer = {error: 'picture'};
  render();
  $('file').value = '';
  $('text').focus();
}

async function accept() {
  const replaces = $('replace').checked ? state.publisher : null;
  if (await act('connect', {text: pasted(), publisher: offer.publisher, replaces})) {
    $('invitation').open = false;
    await setText('');
    $('browse').focus();
  }
}

// As any of the languages writes a number, with its own digits and marks. A comma before three
// digits groups them, unless this language divides by commas: then it may mean either.
function readCap(typed) {
  let text = typed.normalize('NFKC').trim().replace(/[٫。/]/, '.').replace(/٬/g, ' ').replace(
      /[۰-۹٠-٩]/g, digit => digit.charCodeAt(0) % 16);
  if (text === '') return {cap: 0};
  if (/^[1-9]\d{0,2},\d{3}$/.test(text) && number(0.5).includes(',')) return {error: 'cap_comma'};
  if (/^[1-9]\d{0,2}(,\d{3})+(\.\d*)?$/.test(text)) text = text.replaceAll(',', '');
  text = text.replace(/ (?=\d{3}(\D|$))/g, '').replace(',', '.');
  const cap = Math.round(Number(text) * 1e6);
  return /^[\d.]+$/.test(text) && cap > 0 && cap <= 1e15 ? {cap} : {error: 'cap'};
}

function saveCap() {
  const read = readCap($('cap').value);
  // In its turn, or the answer to an earlier call would clear it.
  read.error ? lastCall.then(() => conclude(read)) : act('choose', read);
}

for (const tag of languages) {
  $('languages').append(Object.assign(document.createElement('button'), {
    lang: tag, textContent: words.language_name[tag],
    onclick: () => act('choose', {language: language = tag}),
  }));
}
for (const action of ['connect', 'disconnect', 'browse', 'quit']) $(action).onclick = () => act(action);
$('text').oninput = () => {
  longText = null;
  readText();
};
// A shorter text may be one part of a link that came in several messages.
$('text').onpaste = event => {
  const text = event.clipboardData.getData('text');
  if (text.length <= kLongestShown) return;
  event.preventDefault();
  setText(text);
};
$('pick').onclick = () => $('file').click();
$('file').onchange = () => readFile($('file').files[0]);
// Otherwise the browser would show a dropped file in place of this page.
document.ondragover = event => { if (event.dataTransfer.types.includes('Files')) event.preventDefault(); };
document.ondrop = event => {
  if (!event.dataTransfer.files.length) return;
  event.preventDefault();
  readFile(event.dataTransfer.files[0]);
};
$('replace').onchange = render;
$('accept').onclick = accept;
$('save').onclick = saveCap;
$('cap').onkeydown = event => { if (event.key === 'Enter') saveCap(); };
$('wipe').onclick = () => $('wiping').showModal();
$('wipe-no').onclick = () => $('wiping').close();
$('wipe-yes').onclick = () => {
  $('wiping').close();
  act('wipe');
};

const opening = await call('open');
failure = opening.error ? opening : null;
language = languages.includes(state.language) ? state.language : language;
$('cap').value = state.cap ? state.cap / 1e6 : '';
$('invitation').open = !state.publisher || opening.text;
await setText(opening.text ?? '');
$($('invitation').open ? 'text' : state.state === 'off' ? 'connect' : 'browse').focus();
while (!hasEnded()) {
  await new Promise(resolve => setTimeout(resolve, 500));
  await call('status');
  render();
}
