#!/bin/bash
# Times start-up, reads and the audit on the cluster that a benchmark left behind, and shows what a
# signer keeps on disk:
#
#     scripts/cases/run.py --out results steady --keep-cluster
#     scripts/cases/reads.sh results/cluster
set -euo pipefail

dir=${1:?usage: reads.sh CLUSTER}
quorate=${QUORATE:-$(dirname "$0")/../../bin/quorate}
scratch=$(mktemp -d)
fleet=
trap '[ -z "$fleet" ] || { kill "$fleet"; wait; }; rm -r "$scratch"' EXIT

# timed LABEL COMMAND... leaves the command's output in $scratch/out.
timed() {
	local TIMEFORMAT="$1: %R s"
	shift
	{ time "$@" >"$scratch/out" 2>&3; } 3>&2 2>&1
}

await_ready() {
	until grep -q '^ready' "$scratch/log"; do
		kill -0 "$fleet"
		sleep 0.02
	done
}

du -sk "$dir"/hosts/signer0/data/t0/current/*/

: >"$scratch/log"
"$quorate" fleet up --dir "$dir" --signer-cores 1 >"$scratch/log" 2>&1 &
fleet=$!
timed "start the ledger and all signers" await_ready

timed "list every request" "$quorate" list --dir "$dir" --limit 0
echo "requests: $(wc -l <"$scratch/out")"
mapfile -t ids < <(shuf -n 1000 "$scratch/out" | cut -d: -f1)
timed "status of one random id" "$quorate" status --dir "$dir" "${ids[0]}"
timed "status of 1,000 random ids" "$quorate" status --dir "$dir" "${ids[@]}"
timed "every event from cursor 0" "$quorate" events --dir "$dir" --after 0 --follow=false
echo "events: $(wc -l <"$scratch/out")"
timed "audit" "$quorate" audit --dir "$dir" --key "$dir/hosts/signer0/t0.key"
