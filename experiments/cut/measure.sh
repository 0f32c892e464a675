#!/bin/bash
# Times the cut, from the fifth new signer's start until a new withdrawal is confirmed.
#
#   measure.sh OLD_PROGRAM NEW_PROGRAM COINS EMPTY_FOLDER
#
# The old release founds a 5-of-7 group, and five signers are killed under load. Each of three trials
# upgrades a copy of those folders. In the last, all five start at once. The copies share their full
# volumes by hard links, so the run needs the disk of one signer and one ledger node.
set -eu
old=$1 new=$2 coins=$3
cd "$4"
export QUORATE_PASSPHRASE="only for a measurement"
ledger=127.0.0.1:7400 five="0 1 2 3 4"
stop() { kill -9 $(jobs -p) 2>/dev/null || true; wait 2>/dev/null; }
trap stop EXIT

copy() {
	cp -al "$1" "$2"
	newest=$(find "$2" -name '*.volume' | sort | tail -1)
	find "$2" -type f \( ! -name '*.volume' ! -name '*.sst' -o -path "$newest" \) | while read -r file; do
		cp "$file" "$file.own" && mv "$file.own" "$file"
	done
}
start_ledger() {
	$1 ledger --data "$2" --listen $ledger 2>>ledger.log &
	until (: <>/dev/tcp/${ledger/://}) 2>/dev/null; do sleep 0.1; done
}
start_signer() { $1 signer --config "s$2.toml" 2>>"s$2.log" & }

for i in $five 5 6; do $old keygen signer --name s$i --dir keys$i; done >/dev/null
$old keygen requester --name shop >/dev/null
create="$old charter create --network regtest --threshold 5 keys*/*.card shop.card"
address=$($create --out trial.toml | grep -o 'bcrt1[a-z0-9]*' | head -1)
start_ledger "$old" ledger
$old faucet --ledger $ledger --to "$address" --amount 1000000 --count "$coins" >/dev/null
$create --ledger $ledger >/dev/null
{
	printf 'version = 1\n[[treasury]]\nname = "t"\ncharter = "charter.toml"\nledger = "%s"\nsigners = [\n' $ledger
	for i in $five 5 6; do echo "{member = 's$i', peer = '127.0.0.1:71${i}0', api = 'http://127.0.0.1:71${i}1'},"; done
	echo ']'
} >directory.toml
for i in $five; do
	printf '%s\n' 'version = 1' 'directory = "directory.toml"' "data = 'data$i'" '[peer]' "listen = '127.0.0.1:71${i}0'" \
		'[api]' "listen = '127.0.0.1:71${i}1'" '[[group]]' 'treasury = "t"' "keys = 'keys$i/signer.key'" >s$i.toml
done
$old init --config s0.toml 2>>s0.log >/dev/null
for i in 1 2 3 4; do copy data0 data$i && rm -f data$i/t/GROUP; done

payee=bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080
for i in $five; do start_signer "$old" $i; done
$old withdraw --id first --to $payee --amount 50000 --wait >/dev/null
{ echo id,address,amount; seq 50000 | awk -v to=$payee '{print "r" $1 "," to "," 50000 + $1}'; } >load.csv
$old withdraw --file load.csv >/dev/null 2>&1 &
until $old status r5000 >/dev/null 2>&1; do sleep 0.05; done
stop
for i in $five; do mv data$i killed$i; done

for lead in 20 20 0; do
	copy ledger ledger.new
	start_ledger "$new" ledger.new
	for i in $five; do copy killed$i data$i; done
	for i in 0 1 2 3; do start_signer "$new" $i; done
	sleep $lead
	began=$(date +%s%3N)
	start_signer "$new" 4
	$new withdraw --id after --to $payee --amount 50000 --wait >/dev/null
	echo "four signers started $lead s earlier: confirmed after $(($(date +%s%3N) - began)) ms"
	stop
	rm -r ledger.new data?
done
