#!/bin/bash
# Unpacks Debian's newest kernel of a series, such as 6.12, and prints its folder. It installs nothing.
# The backports drop old series, so it takes the first from that one on which Debian has.
set -euo pipefail
folder=$(realpath -m "$(dirname "$0")/../../build/kernels/$1")
if [[ ! -d $folder ]]; then
  work=$folder.draft
  rm -rf "$work" && mkdir -p "$work/lists/partial" && cd "$work"
  key='[signed-by=/usr/share/keyrings/debian-archive-keyring.gpg]'
  mirror() { apt-get indextargets --format '$(REPO_URI)' "Label: $1" | sort -u | tail -n 1; }
  printf "deb $key %s %s main\n" "$(mirror Debian-Security)" bookworm-security \
    "$(mirror Debian)" trixie-backports >sources.list
  apt=(-qq -o "Dir::Etc::SourceList=$work/sources.list" -o Dir::Etc::SourceParts=-
    -o "Dir::State::Lists=$work/lists" -o "Dir::Cache=$work" -o Dir::State::Status=/dev/null
    -o APT::Sandbox::User=root)
  apt-get "${apt[@]}" --error-on=any update
  names() { apt-cache "${apt[@]}" pkgnames linux- | grep -xE "$1" | sort -V; }
  images() { names "linux-image-$1\..*[0-9]-cloud-amd64"; }
  series=$({ echo "$1"; images '[0-9]+' | grep -oP 'image-\K\d+\.\d+'; } | sort -V |
    awk -v wanted="$1" 'seen == 1 { print } seen || $0 "" == wanted { seen++ }')
  [[ -n $series ]] || { echo "Debian has no kernel from $1 on" >&2 && exit 1; }
  image=$(images "${series/./\\.}" | tail -n 1)
  # Later kernels come in parts.
  version=${image#linux-image-}
  apt-get "${apt[@]}" download $(names "linux-(image|binary|modules)-${version/+/\\+}")
  for package in *.deb; do dpkg -x "$package" unpacked; done
  mv unpacked "$folder" && rm -rf "$work"
fi >&2
echo "$folder"
