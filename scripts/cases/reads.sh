#!/bin/bash
# Times every call and command on a busy treasury and a quiet one, in a cluster that a benchmark left behind:
#
#     quorate bench --treasuries 2 --skew 10 --addresses 20000 --coins 10000 --rate 2500 --duration 4s \
#         --share-up-to 200 --share-wait 20ms --backup --keep-cluster --out results
#     scripts/cases/reads.sh results/cluster
#
# scripts/cases/fill lengthens its history. Further flags go to reads/table.py, which then runs alone. That needs the
# Python client's dependencies. $READS names a build of ./reads, which is otherwise compiled. It needs eight cores.
set -euo pipefail

dir=${1:?usage: reads.sh CLUSTER [FLAGS]}
shift
here=$(dirname "$0")
quorate=${QUORATE:-$here/../../bin/quorate}
scratch=$(mktemp -d)
fleet=
trap '[ -z "$fleet" ] || { kill "$fleet"; wait; }; rm -r "$scratch"' EXIT

# timed LABEL COMMAND... drops the command's output.
timed() {
	local TIMEFORMAT="$1: %R s"
	shift
	{ time "$@" >/dev/null 2>&3; } 3>&2 2>&1
}

await_ready() {
	until grep -q '^ready' "$scratch/log"; do
		kill -0 "$fleet" || { cat "$scratch/log" >&2; exit 1; }
		sleep 0.02
	done
}

du -sm "$dir"/hosts/signer0/{data,backup}

: >"$scratch/log"
"$quorate" fleet up --dir "$dir" --signer-cores 1 >"$scratch/log" 2>&1 &
fleet=$!
timed "start the ledger and all signers" await_ready

PYTHONPATH=$here/../../clients/python "$here/reads/table.py" "$quorate" "$dir" "$@"
[ $# = 0 ] || exit 0

payee=bcrt1qqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqqdku202
printf 'id,address,amount\nprobe,%s,10000\n' "$payee" >"$scratch/probe.csv"
payer=$("$quorate" withdraw --dir "$dir" --file "$scratch/probe.csv" --dry-run 2>&1 | sed -n 's/.*in every row: //p' || true)
{
	echo id,address,amount,payer
	seq -f "file$(date +%s)-row%.0f,$payee,10000,$payer" 100000
} >"$scratch/payouts.csv"
timed "check a file of 100,000 payouts" "$quorate" withdraw --dir "$dir" --file "$scratch/payouts.csv" --dry-run
timed "pay it" "$quorate" withdraw --dir "$dir" --file "$scratch/payouts.csv"
timed "run it again" "$quorate" withdraw --dir "$dir" --file "$scratch/payouts.csv"
timed "backup verify" "$quorate" backup verify --config "$dir/hosts/signer0/signer.toml"
timed "audit the quiet treasury" "$quorate" audit --dir "$dir" --treasury t0.1 --key "$dir/hosts/signer0/t0.key"
timed "audit the busy treasury" "$quorate" audit --dir "$dir" --key "$dir/hosts/signer0/t0.key"
timed "its whole statement" "$quorate" statement --dir "$dir"
