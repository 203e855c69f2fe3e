#!/bin/bash
# Runs 'lab spread' with every node in a network namespace of its own, behind a
# port that the kernel limits each way. It needs root, ip and tc. The namespaces
# reach only each other.
#
#   namespaces.sh LODESTAR MACHINES SIZE RATE DIR     (RATE as tc takes it: 1gbit)
set -euo pipefail
lodestar=$1 machines=$2 size=$3 rate=$4 dir=$5
last=$((3 + 3 + machines)) # the ground, the controllers, the machines and one more
name=spread$$
export LODESTAR_LAB_SECRET
LODESTAR_LAB_SECRET=$(head -c 18 /dev/urandom | base64)

finish() {
	jobs -pr | xargs -r kill
	wait
	for i in $(seq 0 $last) switch; do ip netns delete "$name-$i" || true; done
}
trap finish EXIT

address() { echo "10.0.$(($1 / 250)).$(($1 % 250 + 1))"; }

# One hardware address for all, and no ARP: the kernel's table of neighbours is
# shared by all namespaces, and a few hundred would fill it.
port="address 02:00:00:00:00:01 arp off"
limit="root tbf rate $rate burst 128kb latency 20ms"
ip netns add "$name-switch"
ip netns exec "$name-switch" sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'
hosts=()
for i in $(seq 0 $last); do
	hosts+=("$(address "$i")")
	ip netns add "$name-$i"
	ip -n "$name-switch" -batch - <<-END
		link add p$i type veth peer name lan netns $name-$i
		link set p$i $port up
		route add ${hosts[i]} dev p$i
	END
	ip -n "$name-$i" -batch - <<-END
		link set lo up
		link set lan $port up
		address add ${hosts[i]}/16 dev lan
	END
	# The ground only loads the release, so it is left unlimited.
	if ((i >= 3)); then
		tc -n "$name-switch" -batch - <<<"qdisc add dev p$i $limit"
		tc -n "$name-$i" -batch - <<<"qdisc add dev lan $limit"
	fi
done

pids=()
for i in $(seq 0 $last); do
	ip netns exec "$name-$i" "$lodestar" lab spread --machines "$machines" --size "$size" --out "$dir/$i" \
		--hosts "$(IFS=,; echo "${hosts[*]}")" --host "$i" &
	pids+=($!)
done
for pid in "${pids[@]}"; do wait "$pid"; done
