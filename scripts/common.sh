# shellcheck shell=bash
# Sourced by the other scripts. Changes to the repository's root directory.
set -euo pipefail
cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.."
# Lets checkouts in different directories share compiler cache entries.
export CCACHE_BASEDIR=$PWD CCACHE_NOHASHDIR=1

get_available_mebibytes() { awk '/^MemAvailable:/ { print int($2 / 1024) }' /proc/meminfo; }

# Prints how many jobs the machine can run when each needs CORES cores and MEBIBYTES of memory.
get_job_count() {
  local cores_per_job=$1 mebibytes_per_job=$2 job_count memory_job_count
  job_count=$((${REDOGUARD_JOBS:-$(nproc)} / cores_per_job))
  memory_job_count=$(($(get_available_mebibytes) / mebibytes_per_job))
  ((job_count <= memory_job_count)) || job_count=$memory_job_count
  echo $((job_count > 1 ? job_count : 1))
}

# Runs a CPU-bound command that has no deadline. .ci/run sets the niceness of the linters.
run_batch_job() { nice -n "${REDOGUARD_BATCH_NICENESS:-0}" "$@"; }

# configure_build DIRECTORY [CMAKE_OPTION...]. It and build_targets lock DIRECTORY, which concurrent stages share.
configure_build() {
  local directory=$1 options=()
  shift
  if [[ ! -e $directory/CMakeCache.txt ]]; then
    options+=(-G Ninja)
    if command -v ccache >/dev/null; then options+=(-DCMAKE_CXX_COMPILER_LAUNCHER=ccache); fi
    if command -v mold >/dev/null; then options+=(-DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold); fi
  fi
  mkdir -p "$directory"
  flock "$directory" cmake -S . -B "$directory" --log-level=WARNING "${options[@]}" "$@"
}

# build_targets DIRECTORY TARGET...
build_targets() {
  local directory=$1
  shift
  run_batch_job flock "$directory" cmake --build "$directory" --parallel "$(get_job_count 1 2000)" --target "$@"
}

# run_unit_tests DIRECTORY [CTEST_OPTION...]
run_unit_tests() {
  local directory=$1
  shift
  ctest --test-dir "$directory" --parallel "$(get_job_count 2 2000)" \
    --timeout 1800 --no-tests=error --no-label-summary --output-on-failure "$@"
}

# Prints how many process tests can keep their data in /dev/shm. A cluster needs up to 4,000 MiB for its files and as
# much for its processes, and storage changes its behaviour below 2 GiB of free space.
get_memory_job_limit() {
  local free_mebibytes=0 file_job_count memory_job_count=$(($(get_available_mebibytes) / 8000))
  [[ ! -w /dev/shm ]] || free_mebibytes=$(df --block-size=1M --output=avail /dev/shm | tail -n 1)
  file_job_count=$(((free_mebibytes - 3000) / 4000))
  echo $((file_job_count < memory_job_count ? file_job_count : memory_job_count))
}

# Stops the clusters that an interrupted run left in DIRECTORY, keeps the logs and histories, and deletes the rest.
remove_test_directory() {
  local directory=$1
  find "$directory" -name redoguard.toml -printf '%h\0' |
    xargs -0 -r -n 1 "${REDOGUARD_BINARY:-build/redoguard}" dev down --directory >/dev/null 2>&1 || true
  mkdir -p build/test-output
  find "$directory" -type f -regextype posix-extended -regex '.*\.(log|jsonl?|npz|pickle|record|toml|txt)' -printf '%P\0' |
    tar --create --directory "$directory" --null --files-from - | tar --extract --directory build/test-output || true
  rm -rf "$directory"
}

# run_process_tests MAX_JOB_COUNT [PYTEST_ARGUMENT...]. Each job runs a three-site cluster. Together they write about
# 40 GiB, and a disk that stalls for a second ends their leases, so their data is in memory if it fits.
run_process_tests() (
  local max_job_count=$1 job_count job_limit
  shift
  job_count=$(get_job_count 5 4000)
  job_limit=$(get_memory_job_limit)
  if [[ -z ${REDOGUARD_TEST_DIRECTORY:-} ]] && ((job_limit > 0)); then
    REDOGUARD_TEST_DIRECTORY=$(mktemp -d /dev/shm/redoguard-test-XXXXXX)
    export REDOGUARD_TEST_DIRECTORY
    trap 'remove_test_directory "$REDOGUARD_TEST_DIRECTORY"' EXIT
    trap 'exit 130' INT TERM HUP
  else
    job_limit=4
  fi
  ((job_count <= job_limit)) || job_count=$job_limit
  echo "test data: ${REDOGUARD_TEST_DIRECTORY:-build/test-output, because /dev/shm or the memory is too small}"
  # loadgroup distributes single tests in order; the default gives each job a long list in advance.
  # It can hang after the restart of a crashed worker.
  /usr/bin/python3 -m pytest -n "$job_count" --maxprocesses "$max_job_count" --dist loadgroup \
    --max-worker-restart 0 --durations 15 "$@"
)
