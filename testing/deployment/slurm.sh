#!/bin/bash
# Runs the Slurm line of docs/guide/cluster.md under a real Slurm with three nodes, and kills one node's agent in a run.
#
#     sudo TIDEWARP=target/release/tidewarp testing/deployment/slurm.sh
#
# Everything runs in namespaces of its own, which have only a loopback interface and end with this script.
set -euo pipefail
cd "$(dirname "$0")/../.."
if [ $$ != 1 ]; then
    source scripts/packages.sh
    need slurmctld slurmctld slurmd slurm-client munge
    need ip iproute2
    install_missing_packages
    scripts/fetch-etcd.sh
    exec unshare --net --uts --mount --pid --mount-proc --fork --kill-child "$PWD/testing/deployment/slurm.sh"
fi

program="$(realpath "$TIDEWARP")"
export HOME=/run/home SLURM_CONF=/run/slurm.conf TIDEWARP_ETCD="$PWD/.tools/etcd"
mount -t tmpfs -o mode=755 none /run
mkdir -p $HOME/bin /run/munge /run/slurm
ip link set lo up
# Slurm resolves no names on a machine whose only address is 127.0.0.1.
ip address add 127.0.0.2/8 dev lo
hostname head
printf '%s\n' '127.0.0.1 localhost head' '127.0.0.2 alpha' '127.0.0.3 beta' '127.0.0.4 gamma' >/run/hosts
mount --bind /run/hosts /etc/hosts
cat >$SLURM_CONF <<CONF
ClusterName=trial
SlurmctldHost=head
SlurmUser=root
ProctrackType=proctrack/linuxproc
StateSaveLocation=/run/slurm/state
SlurmdSpoolDir=/run/slurm/%n
SlurmdPidFile=/run/slurm/%n.pid
CommunicationParameters=NoInAddrAny,NoCtldInAddrAny
NodeName=alpha NodeHostname=head NodeAddr=127.0.0.1 Port=17001
NodeName=beta NodeHostname=head NodeAddr=127.0.0.1 Port=17002
NodeName=gamma NodeHostname=head NodeAddr=127.0.0.1 Port=17003
PartitionName=all Nodes=ALL Default=YES
CONF
mungekey --keyfile /run/munge/key
munged --force --key-file /run/munge/key --log-file /run/munge/log --seed-file /run/munge/seed
slurmctld
for node in alpha beta gamma; do slurmd -N $node; done

# These nodes share their addresses and their disk, as real ones do not. So each is told its name, and given a folder.
cat >$HOME/bin/tidewarp <<WRAPPER
#!/bin/bash
echo \$\$ >/run/\$SLURMD_NODENAME.pid
exec "$program" "\${@/#\/scratch//run/\$SLURMD_NODENAME}" --address \$SLURMD_NODENAME 2>/run/\$SLURMD_NODENAME.log
WRAPPER
chmod +x $HOME/bin/tidewarp

export TIDEWARP_CREDENTIALS=$HOME/tidewarp-credentials
"$program" credentials $TIDEWARP_CREDENTIALS
printf '%s\n' '#!/bin/bash' "$(sed -n '/^    srun /,/&$/p' docs/guide/cluster.md)" wait >/run/job.sh
PATH=$HOME/bin:$PATH sbatch --nodes 3 --no-kill --output /run/job.log /run/job.sh

scenario=(scenarios/small.toml --no-report)
"$program" run "${scenario[@]}" --out /run/out --cluster https://alpha:7400 --workers 3 --checkpoint-interval 200ms &
client=$!
until [ -e /run/out/trips/part-000000.parquet ]; do
    kill -0 $client || { tail /run/*.log; exit 1; }
    sleep 0.05
done
kill -KILL "$(cat /run/gamma.pid)"
wait $client
cat /run/job.log
"$program" verify /run/out
grep -q '"recoveries": [1-9]' /run/out/summary.json || { echo "the run ended before the agent was killed"; exit 1; }

scancel --user root
for _ in {1..60}; do
    [ -n "$(squeue --noheader)" ] || break
    sleep 1
done
! grep -lx -e etcd -e tidewarp /proc/[0-9]*/comm || { echo "these outlived the job"; exit 1; }
echo "The job outlived one agent, gave the right results, and left no process behind."
