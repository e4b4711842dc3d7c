# shellcheck shell=bash
# Sourced by the other scripts. Changes to the repository's root directory.
set -euo pipefail
cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.."

# Prints how many jobs the machine can run when each needs CORES cores and MEBIBYTES of memory.
get_job_count() {
  local cores_per_job=$1 mebibytes_per_job=$2 job_count memory_job_count
  job_count=$((${REDOGUARD_JOBS:-$(nproc)} / cores_per_job))
  memory_job_count=$(($(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo) / 1024 / mebibytes_per_job))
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
  run_batch_job flock "$directory" cmake --build "$directory" --parallel "$(get_job_count 1 1000)" --target "$@"
}

# run_unit_tests DIRECTORY [CTEST_OPTION...]
run_unit_tests() {
  local directory=$1
  shift
  ctest --test-dir "$directory" --parallel "$(get_job_count 2 2000)" \
    --timeout 1800 --no-tests=error --no-label-summary --output-on-failure "$@"
}

# run_process_tests MAX_JOB_COUNT [PYTEST_ARGUMENT...]. Each job runs a three-site cluster, and all share one disk.
run_process_tests() {
  local max_job_count=$1
  shift
  # loadgroup distributes single tests in order; the default gives each job a long list in advance.
  /usr/bin/python3 -m pytest -n "$(get_job_count 4 4000)" --maxprocesses "$max_job_count" --dist loadgroup \
    --durations 15 "$@"
}
