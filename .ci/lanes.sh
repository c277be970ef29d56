# Runs checks side by side, each lane on cores of its own. Tests on real processes
# go by the real clock, and a lower priority for other work would not protect them.

mapfile -t cores < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r from to; do seq "$from" "${to:-$from}"; done)
results=$(mktemp -d)
scratch=
trap clean_up EXIT
: >"$results/steps"
lanes=()
shared_out=0

# Lanes can't have a disk each, and one's builds stall another's fsyncs for seconds. So builds and
# temporary files go to memory, if there is enough, and the disk is left to the steps that ask for it.
on_disk=$results
if ((${#cores[@]} >= 32 && $(df --output=avail -BG /dev/shm | tr -dc 0-9) >= 24)); then
	scratch=$(mktemp -d -p /dev/shm)
	export TMPDIR=$scratch GOCACHE=$scratch/go-cache
fi

# clean_up keeps the logs and records of a run that failed.
clean_up() {
	if grep -q '^== FAIL' "$results/steps"; then
		rm -rf ${scratch:+"$scratch/go-cache"}
	else
		rm -rf "$results" ${scratch:+"$scratch"}
	fi
}

# step COMMAND... runs one check, and prints its output when it has ended. A failure stops no other check.
step() {
	local start=$SECONDS verdict=ok output TIMEFORMAT='%0U %0S' user system
	output=$(mktemp -p "$results")
	# In a subshell, or the time would include that of other steps which end meanwhile.
	(time "$@" >"$output" 2>&1 </dev/null) 2>"$output.cpu" || verdict=FAIL
	read -r user system < <(tail -n 1 "$output.cpu")
	{
		flock 9
		printf '== %-4s %5d s to %5d s, %5d CPU-s on %2d cores: %s\n' $verdict "$start" $SECONDS $((user + system)) "$(nproc)" "$*" | tee -a "$results/steps"
		cat "$output"
		[ $verdict = ok ] || grep -s some /proc/pressure/{cpu,io} || true # tells a starved run from a broken one
	} 9>"$results/lock"
}

# lane SHARE FUNCTION starts the function on SHARE/32 of the cores. With fewer than 32, lanes take turns on all of them.
lane() {
	if ((${#cores[@]} < 32)); then
		"$2"
		return
	fi
	local first=$((shared_out * ${#cores[@]} / 32))
	shared_out=$((shared_out + $1))
	local own=${cores[*]:first:shared_out * ${#cores[@]} / 32 - first}
	(
		taskset -cp "${own// /,}" $BASHPID >/dev/null
		"$2"
	) &
	lanes+=($!)
}

# await_lanes waits for every lane, and frees their cores.
await_lanes() {
	for pid in "${lanes[@]}"; do wait "$pid"; done
	lanes=()
	shared_out=0
}

# summary lists every step, and fails if one did.
summary() {
	local failed
	failed=$(grep -c '^== FAIL' "$results/steps" || true)
	printf '\n%s\n\n' "$(cat "$results/steps")"
	echo "$(($(wc -l <"$results/steps") - failed)) passed, $failed failed"
	((failed == 0))
}
