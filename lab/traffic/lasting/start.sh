#!/bin/bash
# usage: start.sh SITE FOLDER
# Runs the software behind a --lasting site on its lab host, where it answers at 127.0.0.1:9000.
# It keeps its state in FOLDER. Whatever shows on the wire is left as Debian ships it.
set -euo pipefail
mkdir -p "$2/state" && cd "$2/state"
chown nobody .
export HOME=$PWD
# Mounts are seen only by this job, since `ip netns exec` gives it a table of its own.
mount -t tmpfs tmp /tmp
unprivileged=(setpriv --reuid nobody --regid nogroup --clear-groups)

await_port() { until ss -Hltn "sport = $1" | grep -q .; do sleep 0.1; done; }

notebook() {
  /usr/bin/python3 -c 'import nbformat.v4 as v4, nbformat
nbformat.write(v4.new_notebook(cells=[v4.new_code_cell("import this")], metadata={"kernelspec": {
    "name": "python3", "display_name": "Python 3"}}), "start.ipynb")'
  chown nobody start.ipynb
  exec "${unprivileged[@]}" /usr/bin/python3 -m notebook --no-browser --port 9000 \
    --NotebookApp.{token=,allow_remote_access=True,default_url=/notebooks/start.ipynb}
}

# Debian has no chat to replay, so the other member's pace is assumed: a line every 2 to 12 s.
chat() {
  printf '%s\n' '[Global]' 'Name = irc.chat.example' 'Listen = 127.0.0.1' 'MotdPhrase = Hello' \
    '[Options]' 'PAM = no' 'Ident = no' 'DNS = no' >ngircd.conf
  "${unprivileged[@]}" ngircd --nodaemon --config ngircd.conf &
  await_port 6667
  {
    printf 'NICK talker\nUSER talker 0 * :Talker\nJOIN #lobby\n'
    grep '[a-z]' /usr/share/games/fortunes/literature | while read -r line; do
      sleep $((2 + RANDOM % 11))
      echo "PRIVMSG #lobby :$line"
    done
  } | nc 127.0.0.1 6667 >/dev/null &
  exec "${unprivileged[@]}" weechat-headless --dir . --plugins irc,relay \
    -r '/server add lab 127.0.0.1 -autojoin=#lobby -nicks=visitor; /connect lab' \
    -r '/set relay.network.password lab; /set relay.network.max_clients 0' \
    -r '/relay add ipv4.weechat 9000'
}

desktop() {
  "${unprivileged[@]}" Xtigervnc :1 -SecurityTypes None -localhost -AlwaysShared \
    -geometry 1024x768 &
  await_port 5901
  "${unprivileged[@]}" xterm -display :1 -geometry 160x55 -e top &
  exec "${unprivileged[@]}" websockify 127.0.0.1:9000 127.0.0.1:5901
}

# Its plugins would look for services to watch. The machine's own figures need none.
dashboard() {
  printf '%s\n' '[directories]' {cache,lib,log,lock,registry}" = $PWD" '[db]' 'mode = ram' \
    '[plugins]' 'enable running new plugins = no' {cgroups,tc,statsd}' = no' \
    '[health]' 'enabled = no' >netdata.conf
  DISABLE_TELEMETRY=1 exec "${unprivileged[@]}" netdata -D -c netdata.conf -i 127.0.0.1 -p 9000
}

radio() {
  sed "s|<port>8000<|<port>9000<|; s|/var/log/icecast2|$PWD|; s|>localhost<|>radio.example<|" \
    /etc/icecast2/icecast.xml >icecast.xml
  ls /usr/share/games/frozen-bubble/snd/*zik*.ogg >playlist
  cat >ices.xml <<XML
<ices><consolelog>1</consolelog><stream>
  <input><module>playlist</module><param name="type">basic</param>
    <param name="file">playlist</param></input>
  <instance><hostname>127.0.0.1</hostname><port>9000</port><mount>/music.ogg</mount>
    <password>$(sed -n 's|.*<source-password>\(.*\)<.*|\1|p' icecast.xml)</password></instance>
</stream></ices>
XML
  "${unprivileged[@]}" icecast2 -c icecast.xml &
  await_port 9000
  exec "${unprivileged[@]}" ices2 ices.xml
}

dokuwiki() {
  cp -a /var/lib/dokuwiki/data .
  mount --bind data /var/lib/dokuwiki/data
  echo '<?php $conf["useacl"] = 0; $conf["start"] = "wiki:welcome";' >local.php
  mount --bind local.php /etc/dokuwiki/local.php
  printf '%s\n' '[global]' 'error_log = /dev/stderr' '[www]' 'listen = 127.0.0.1:9000' \
    {user,group}' = www-data' 'pm = ondemand' 'pm.max_children = 5' \
    "php_admin_value[session.save_path] = $PWD/data/tmp" >fpm.conf
  exec php-fpm8.2 --nodaemonize --fpm-config fpm.conf
}

drop() { exec "${unprivileged[@]}" /usr/bin/python3 /usr/bin/droopy --publish-files 9000; }

"$1"
