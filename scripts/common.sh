# Shared by the other scripts, which source it. It changes to the repository root.
# shellcheck shell=bash
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

BUILD_PACKAGES=(
  clang-19 lld-19 llvm-19 cmake ninja-build
  libabsl-dev libargon2-dev libcli11-dev libfmt-dev libhttp-parser-dev libisal-dev liblz4-dev
  libmimalloc-dev libssl-dev liburing-dev libxxhash-dev libyaml-cpp-dev libzstd-dev
  libcurl4-openssl-dev libpugixml-dev nlohmann-json3-dev tzdata
)
TEST_PACKAGES=(
  clang-format-19 clang-tidy-19 libbenchmark-dev libclang-rt-19-dev libgmock-dev libgtest-dev
  dpkg-dev e2fsprogs file iproute2 libfaketime mount nftables openssl python3 python3-venv strace
)
PYTHON_ENVIRONMENT=build/python

# Installs those of the named Debian packages that are missing.
install_packages() {
  local package missing_packages=() apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -qq)
  for package in "$@"; do
    if [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
      missing_packages+=("$package")
    fi
  done
  ((${#missing_packages[@]} > 0)) || return 0
  if ((EUID != 0)); then
    if ! command -v sudo >/dev/null; then
      echo "error: install these packages as root, then run again: ${missing_packages[*]}" >&2
      return 1
    fi
    apt_get=(sudo "${apt_get[@]}")
  fi
  echo "Installing ${missing_packages[*]}"
  "${apt_get[@]}" update
  "${apt_get[@]}" install -y --no-install-recommends "${missing_packages[@]}" >/dev/null
}

install_build_packages() {
  install_packages "${BUILD_PACKAGES[@]}"
}

# Also creates PYTHON_ENVIRONMENT, and updates it when the requirements have changed.
install_test_packages() {
  install_packages "${BUILD_PACKAGES[@]}" "${TEST_PACKAGES[@]}"
  local installed_requirements=$PYTHON_ENVIRONMENT/requirements.txt
  cmp -s tests/requirements.txt $installed_requirements && return 0
  /usr/bin/python3 -m venv $PYTHON_ENVIRONMENT
  $PYTHON_ENVIRONMENT/bin/pip install --quiet --requirement tests/requirements.txt
  cp tests/requirements.txt $installed_requirements
}

# Unpacks Debian packages into DIRECTORY, unless that exists. Installing them might start a service
# or replace the machine's toolchain.
# usage: unpack_packages DIRECTORY SUITE PACKAGE...
unpack_packages() {
  [[ ! -d $1 ]] || return 0
  local directory=$PWD/$1.incomplete package
  rm -rf "$directory"
  mkdir -p "$directory"/{lists/partial,root}
  echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] http://deb.debian.org/debian $2 main" \
    >"$directory/sources.list"
  local apt_get=(apt-get -qq -o "Dir::Etc::SourceList=$directory/sources.list" -o Dir::Etc::SourceParts=-
    -o "Dir::State::Lists=$directory/lists" -o "Dir::Cache=$directory" -o "APT::Sandbox::User=$(id -un)")
  "${apt_get[@]}" update
  (cd "$directory" && "${apt_get[@]}" download "${@:3}")
  for package in "$directory"/*.deb; do dpkg-deb --extract "$package" "$directory/root"; done
  mv "$directory/root" "$1"
  rm -rf "$directory"
}

# usage: configure_preset PRESET [CMAKE_OPTION...]
configure_preset() {
  cmake --preset "$@" --log-level=WARNING >/dev/null
}
