#!/usr/bin/env bash
# Builds the earlier releases from the Git history into build/releases, for the tests of
# upgrades. Those tests are skipped without them.
source "$(dirname "$0")/common.sh"

declare -A commits=([0.1.0]=83755f4 [0.2.0]=eded327 [0.3.0]=e52c9b1 [0.4.0]=31f31298)

install_packages "${BUILD_PACKAGES[@]}" git
for version in "${!commits[@]}"; do
  directory=build/releases/$version
  [[ ! -e $directory/widecore ]] || continue
  if ! git cat-file -e "${commits[$version]}^{commit}"; then
    echo "warning: this checkout lacks the history of release $version" >&2
    continue
  fi
  mkdir -p "$directory/source"
  git archive "${commits[$version]}" | tar --extract --directory "$directory/source"
  (cd "$directory/source" && configure_preset dev -DWIDECORE_BUILD_TESTS=OFF)
  cmake --build "$directory/source/build/dev" --target widecore --parallel "$(nproc)"
  mv "$directory/source/build/dev/bin/widecore" "$directory"
  rm -rf "$directory/source"
done
