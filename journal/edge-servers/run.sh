#!/bin/bash
# Runs variants in turn, three times each, and prints a row for each run. A variant is a line of
# the input: "server flags | client flags". A client's flags that begin with "python" use grpcio.
# Usage: run.sh BINARY SERVER_CPUS CLIENT_CPUS < variants, in a scratch directory.
here=$(dirname "$0")
[ -e cert.pem ] || openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=edge \
  -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out cert.pem 2>/dev/null
mapfile -t variants
for _ in 1 2 3; do
  for variant in "${variants[@]}"; do
    server=${variant%|*} client=${variant#*| }
    [[ $server == *-tls* ]] && client+=" -tls"
    taskset -c "$2" "$1" serve $server &
    pid=$!
    sleep 0.15
    command="$1 load $client"
    [[ $client == python* ]] && command="python3 $here/load.py ${client#python}"
    echo "$variant | $(timeout 20 taskset -c "$3" $command -pid $pid || echo failed)"
    kill $pid
    wait $pid
  done
done
