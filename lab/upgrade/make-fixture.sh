#!/usr/bin/env bash
# Makes the test's fixture with a release's binary: make-fixture.sh BUTTERFLY testdata/RELEASE.tar.gz
# The archive has a `butterfly up` directory without its secrets, and that release's answers about it.
# This takes eight minutes, and needs curl, jq and python3.
# The fixture of cc2766bd lacks run 12 and the archives. That of f8cda1f also lacks run 10, the changed map and the bundles.
set -euo pipefail
butterfly=$(realpath "$1") archive=$(realpath "$2") here=$(realpath "$(dirname "$0")") work=$(mktemp -d)
declare -A pids
trap 'kill "${pids[@]}" 2>/dev/null || true; wait; rm -r "$work"' EXIT
cd "$work"

b() { "$butterfly" "$@"; }
says() { (b "${@:2}" 2>&1 || true) | grep "$1" >/dev/null; }
nodes() { jq -r --arg pattern "$1" '.nodes[].name | select(test($pattern))' nodes.json; }
get() { curl -sL --cacert secrets/ca.pem --oauth2-bearer "$BEARER_TOKEN" "$@"; }

eventually() {
  for _ in {1..120}; do
    "$@" && return
    sleep 1
  done
  echo "this never worked: $*" >&2
  return 1
}

start() {
  for node in $(nodes "$1"); do
    "$butterfly" "$(cut -d- -f2 <<<"$node")" --cluster cluster.yaml --node "$node" 2>>"logs/$node.log" &
    pids[$node]=$!
  done
}

stop() {
  for node in $(nodes "$1"); do kill "${pids[$node]}"; done
  for node in $(nodes "$1"); do wait "${pids[$node]}" && unset "pids[$node]"; done
}

await_keepers() {
  for keeper in $(jq -r '.sites[][]' nodes.json); do eventually get --fail "$keeper/readyz"; done
  for site in ridgeway corbel; do eventually says "Processing is on time" status --site $site; done
}

# send RUN STREAM FRAME [PADDING] sends a frame that the test can find on a disk by its tags.
send() {
  printf '<frame %s/%s/%s>%*s</frame>' "$1" "$2" "$3" "${4:-10}" '' >frame
  b send "$1" "$2" --first "$3" frame
}

# take RUN FRAMES sends that many frames of each stream.
take() {
  for ((n = 0; n < $2; n++)); do
    send "$1" s000 $n
    send "$1" s001 $n
  done
}

finish() {
  eventually b run end "$1" --frames "$2" --force
  b wait "$1"
}

# record PATH prints each site's answer as a JSON line: the values in it, or else the SHA-256 of its bytes.
record() {
  for site in ridgeway corbel; do
    read -r status type < <(get -o body -w '%{http_code} %{content_type}\n' "$(jq -r ".sites.${site}[0]" nodes.json)/v1/$1")
    case "$status $type" in
    200*json*) jq -s '{values: .}' body ;;
    200*) sha256sum body | jq -R '{sha256: .[:64]}' ;;
    *) echo '{}' ;;
    esac | jq -c --arg site $site --arg path "$1" --argjson status "$status" '{$site, $path, $status} + .'
  done
}

# record_run RUN records a run, and all that its listings name.
record_run() {
  record "runs/$1"
  for pass in $(jq -r '.passes[]?.name' body); do
    for path in "" /results "/results?inputs=true"; do record "runs/$1/passes/$pass$path"; done
    for path in $(jq -r '"streams/\(.stream)/frames/\(.frame)"' body); do record "runs/$1/passes/$pass/$path"; done
  done
  for frames in "runs/$1"/streams/{s000,s001}/frames; do
    record "$frames"
    for n in $(jq '.. | .frame? // empty' body); do record "$frames/$n?local=true"; done
  done
  record "runs/$1/catalog"
  record "runs/$1/bundles"
}

# The programs name no path of this machine, and no grace ever ends. `fit` gives other bytes each time.
cat >cluster.yaml <<'END'
name: fixture
sites: [ridgeway, corbel]
mount_check: false
delete_grace: 876000h
programs:
  prompt: {command: [sh, -c, cksum], unconfined: true}
  fit: {command: [sh, -c, "od -N16 </dev/urandom"], unconfined: true}
nodes:
END
port=11000
# add LOCATION ROLE NUMBER [KEYS] adds a node to the cluster file.
add() {
  echo "  - {name: $1-$2-$3, location: $1, role: $2, dir: data/$1-$2-$3, addr: '127.0.0.1:$port', ${4:-}}" >>cluster.yaml
  port=$((port + 3))
}
add readout buffer 0 "streams: [s000, s001], capacity: 64MB"
for location in readout ridgeway corbel; do
  add $location ledger 0 "etcd_peer: '127.0.0.1:$((port + 1))', etcd_client: '127.0.0.1:$((port + 2))'"
done
for site in ridgeway corbel; do
  add $site store 0
  add $site store 1
  add $site keeper 0
  add $site worker 0 "slots: 2"
done

"$butterfly" up --dir . &
pids[up]=$!
eventually test -e cluster.json
cp cluster.json nodes.json
kill "${pids[up]}" && wait "${pids[up]}" && unset 'pids[up]'
BEARER_TOKEN=$(cat secrets/tokens/admin)
export BEARER_TOKEN BUTTERFLY_CONNECT=secrets/connect.json
start .
await_keepers

echo "== Run 1 has frames of each size that a disk keeps in its own way, a lost frame, and a calibration."
b run start 1
take 1 2
send 1 s000 2 200000
send 1 s001 2 1500000
send 1 s000 3
finish 1 4
b reprocess 1 calibration --program fit --input prompt --group 'all=*' --span 0
b wait 1 --pass calibration

echo "== Run 2 takes that calibration and an upload, and makes the next one."
echo geometry >geometry
b run start 2 --param gain=3 --file gains=last:calibration --file "geometry=$(b file put geometry)"
take 2 2
finish 2 2
b reprocess 2 calibration --program fit --input prompt --group 'all=*' --span 0 --file gains=1:calibration
b wait 2 --pass calibration

echo "== Run 3 has a corrected end. One of the two results that this makes incomplete is redone."
b run start 3 --file gains=last:calibration
take 3 4
finish 3 2
b reprocess 3 sums --program fit --span 0
b wait 3 --pass sums
finish 3 3
eventually b reprocess 3 sums-again --redoes sums --streams s000
b wait 3 --pass sums-again

echo "== Run 4 has a redo that distrusts a worker."
stop ridgeway-worker
b run start 4 --program fit
take 4 2
finish 4 2
start ridgeway-worker
stop corbel-worker
b redo "$(b results 4 --json | jq -rs '.[0].worker')" 4
eventually b wait 4
start corbel-worker

echo "== Run 5 has a conflict: a buffer with a new disk takes other bytes, while the site with the first is down."
b run start 5
stop 'corbel-(store|keeper)'
take 5 1
eventually says "is saved" where 5 s000 0 --site ridgeway
eventually says "is saved" where 5 s001 0 --site ridgeway
stop 'ridgeway-(store|keeper)|buffer'
rm -r data/readout-buffer-0
start 'corbel-(store|keeper)|buffer'
send 5 s000 0 20
eventually b get 5 s000 0 --local --site corbel
start 'ridgeway-(store|keeper)'
finish 5 1 || (($? == 3)) # a release may call its results doubtful
eventually says "all are kept" where 5 s000 0

echo "== Run 6 is to be in its grace, and run 7 is purged."
for run in 6 7; do
  b run start $run
  take $run 2
  finish $run 2
done
keeper=$(jq -r '.sites.ridgeway[0]' nodes.json)
eventually get --fail -o bundles.json "$keeper/v1/runs/7/bundles"
for path in $(jq -r '.[].path' bundles.json); do get --fail --create-dirs --output-dir bundles -O "$keeper/v1/$path"; done
eventually b run delete 7
b run delete 7 --now

echo "== The map gets a program that writes files and a log. Run 10 has that program, one stream and tags."
cat >program <<'END'
  files: {command: [sh, -c, 'tee "$BUTTERFLY_OUTPUT_DIR/copy"; echo copied >&2'], unconfined: true}
END
sed '/^programs:/r program' cluster.yaml >changed.yaml
b cluster apply changed.yaml
eventually b run start 10 --program files --streams s000
send 10 s000 0
finish 10 1
b run tag 10 physics,good

echo "== Each site gets an archive, and copies every run to it. Only run 12 is evicted, since the others are pinned."
b run start 12
take 12 2
finish 12 2
python3 "$here/archive.py" 10999 secrets/nodes/corbel-store-0/node.pem 2>logs/archive.log &
pids[archive]=$!
for run in {1..6} 10; do b run pin "$run"; done
cat >>changed.yaml <<'END'
retention:
  evict_above: 0
  outputs: [prompt]
  archives:
    ridgeway: {url: "https://127.0.0.1:10999/ridgeway", ca: secrets/ca.pem}
    corbel: {url: "https://127.0.0.1:10999/corbel", ca: secrets/ca.pem, disk_only: true}
END
b cluster apply changed.yaml
for site in ridgeway corbel; do
  for stream in s000 s001; do eventually says "run recall 12" get 12 $stream 0 --site $site; done
done
sed -i 's/evict_above: 0$/evict_above: 0.99/' changed.yaml
b cluster apply changed.yaml
for run in {2..6} 10; do b run unpin "$run"; done

echo "== Results are packed once their pass has been idle for five minutes. Then the ledger is lost and restored."
sleep 310
eventually grep -rqa _results data/ridgeway-store-*
stop ledger
rm -r data/*-ledger-*/etcd-v2
start ledger
eventually b ledger recover
await_keepers

echo "== Run 8 comes after the restore. It stays open, and its results are in no pack."
b run start 8
take 8 2
for stream in s000 s001; do eventually b get 8 $stream 0-1 --pass prompt; done
record_run 6 >undeleted.jsonl
eventually b run delete 6
sleep 15 # until no copy counts as being on its way
eventually says "Both sites are up to date" status

for run in {1..8} 10 12; do record_run "$run"; done >answers.jsonl
record "$(b file put geometry)" >>answers.jsonl
stop .
tar --create --sparse --owner=0 --group=0 --numeric-owner cluster.yaml changed.yaml archive bundles data ./*.jsonl | gzip -9 >"$archive"
