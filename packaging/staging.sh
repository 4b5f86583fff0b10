# shellcheck shell=bash
# Shared by build-deb and build-tarball, whose arguments are BUILD_DIRECTORY OUTPUT_DIRECTORY.

build_directory=$(realpath "$1")
mkdir -p "$2"
output_directory=$(realpath "$2")
packaging_directory=$(realpath "$(dirname "$0")")
version=$("$build_directory/bin/leasefs" --version | cut -d ' ' -f 2)
staging_directory=$(mktemp --directory --tmpdir="$build_directory" staging.XXXXXX)
trap 'rm -rf "$staging_directory"' EXIT
umask 022

# Installs the program, libraries, headers, manual and examples below the prefix $1.
install_products() {
  cmake --install "$build_directory" --prefix "$1" --strip >/dev/null
  mkdir -p "$1/share/doc/leasefs"
  cp -r --no-preserve=mode "$packaging_directory"/../{*.md,docs,journal} "$1/share/doc/leasefs"
  install -D -m 644 -t "$1/share/doc/leasefs/examples" "$packaging_directory"/config/*
  install -D -m 644 -t "$1/share/doc/leasefs/examples/mpi_checkpoint" \
    "$packaging_directory"/../examples/mpi_checkpoint/*
  install -D -m 644 -t "$1/share/leasefs/monitoring" "$packaging_directory"/monitoring/*
  # libleasefs contains OpenSSL, whose copyright file refers to the text of the Apache license.
  install -D -m 644 /usr/share/doc/libssl-dev/copyright "$1/share/doc/leasefs/licenses/openssl.txt"
  install -m 644 /usr/share/common-licenses/Apache-2.0 "$1/share/doc/leasefs/licenses"
}

# Prints the paths of the program and the shared libraries below the prefix $1.
list_binaries() {
  find "$1" -type f \( -path '*/bin/leasefs' -o -name 'libleasefs*.so*' \)
}
