#!/bin/sh
# Plants each bug in a temporary copy of the source, and shows that the simulation catches it. The random
# seeds get the first try, alone. If they miss, the directed tests and scenarios get theirs, and then
# the tests of the package that has the bug.
# Usage: experiments/planted/run.sh [NAME...]     SEEDS=FROM:TO sets where to look (default 0:3000).
set -eu
cd "$(dirname "$0")"
here=$PWD
[ $# -gt 0 ] || set -- *.patch
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
cp -R ../../go.mod ../../go.sum ../../client ../../internal "$copy"
cd "$copy/internal/lab/sim"

# An expected failure that ends otherwise has caught nothing.
skip=$(find "$copy/internal" -name '*_test.go' -exec awk '/^func Test/ { test = $2; sub(/\(.*/, "", test) } /knownbug\.Expect/ { printf "|^%s$", test }' {} +)
skip=TestSeed$skip

missed=0
for name; do
	name=${name%.patch}
	if ! patch -s -f --dry-run -p1 -d "$copy" <"$here/$name.patch" >log; then
		echo "$name: DOES NOT APPLY"
		missed=1
		continue
	fi
	patch -s -p1 -d "$copy" <"$here/$name.patch"
	package=$(dirname "$(sed -n 's|^+++ b/||p' "$here/$name.patch" | head -1)")
	go test -trimpath -vet=off -c -o sim.test
	./sim.test -test.run TestSeeds -seeds "${SEEDS:-0:3000}" -failures 1 >log 2>&1 || true
	if found=$(grep -o 'seed [0-9]*: .*' log | sort -k2n | grep -m1 .); then
		printf '%s: caught by %.170s\n' "$name" "$found"
	elif ! ./sim.test -test.skip "$skip" -test.failfast >log 2>&1 || ! go test -trimpath -vet=off -skip "$skip" -failfast "$copy/$package" >log 2>&1; then
		echo "$name: missed by the seeds, caught by $(grep -o -m1 'Test[A-Za-z0-9]*' log)"
	else
		echo "$name: MISSED"
		missed=1
	fi
	cp -R "$here/../../internal" "$copy" # a patch in reverse can fit another place
done
exit $missed
