#!/bin/sh
# Builds the program with each bug, and shows which rules of the outside check it breaks.
# The first word of a patch's name chooses the run.
# Usage: experiments/planted/outside/run.sh [NAME...]
set -eu
cd "$(dirname "$0")"
here=$PWD
[ $# -gt 0 ] || set -- *.patch
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
cd ../../..
go build -trimpath -o "$copy/promises" ./test/promises

missed=0
for name; do
	name=${name%.patch}
	cp -R go.mod go.sum client cmd internal "$copy"
	if ! patch -s -f -p1 -d "$copy" <"$here/$name.patch" >"$copy/log"; then
		echo "$name: DOES NOT APPLY"
		missed=1
		continue
	fi
	go build -C "$copy" -trimpath -o quorate ./cmd/quorate
	case $name in
	bitcoin-*) run=--bitcoin ;;
	*) run="--screening --treasuries 4" ;;
	esac
	# shellcheck disable=SC2086
	"$copy/promises" --quorate "$copy/quorate" --out "$copy/out" $run --rate 100 --duration 10s --fault-length 1s --pause-within 10s >"$copy/log" 2>&1 || true
	rules=$(sed -n 's|^\([a-z0-9]*/[a-z-]*\), [0-9]* times:$|\1|p' "$copy/log" | grep -v -e incomplete -e too-slow -e failed | paste -sd ' ' -)
	if [ -n "$rules" ]; then
		echo "$name: caught by $rules"
	else
		echo "$name: MISSED"
		missed=1
	fi
	rm -rf "$copy/out"
done
exit $missed
