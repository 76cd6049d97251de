#!/bin/bash
export TIDEWARP_ETCD=$PWD/.tools/etcd
P=$PWD/target/release/tidewarp
m() { TRIAL_ROUND_MS=30 python3 ../candidate/benchmarks/balancing/moves.py --program $P --agents 24 --workers 48 --intersections 500000 "$@" 2>&1 | tail -5 | sed -E 's/core-s|worst |frames| ms|,//g; s/forwarded/fw/; s/encode/en/; s/decode/de/; s/undone/u/; s/ s / /g'; }
j() { rm -rf /tmp/j; n=$1; shift; $P run benchmarks/balancing/jumping.toml --workers 28 --no-report --out /tmp/j "$@" >/dev/null 2>&1
python3 -c "
import json;s=json.load(open('/tmp/j/summary.json'));t=s['statistics'];c=t['counters']
print('$n %.2f cpu %.0f'%(s['wall_s'],s['cpu_s']),s['digest'][:4],'tiles',s['lps_migrated']//256,'fr',c['frames']//1000,'u',c['events_undone']//10**6,'re',c['retreats'],'step',t['step'],*('%s %.2f'%(k[:3],v/1e6) for k,v in t['critical_path']['causes_us'].items()))"; }
m 0 0.02 0.1 1
[ -f trial.sh ] && TRIAL_WAVES=8 m --port 18000 1
j none --balancer none; j def
[ -f trial.sh ] && { TRIAL_TOLERANCE=0.1 j t.1; TRIAL_TOLERANCE=0.6 j t.6;  TRIAL_TOLERANCE=99 j t99; }
true
