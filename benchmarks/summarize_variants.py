import sys,collections as c,statistics as s
skip,tail=int(sys.argv[2]),int(sys.argv[3]); V=sys.argv[4].split(',')
R=c.defaultdict(lambda:c.defaultdict(lambda:[0,0]))
for l in open(sys.argv[1]):
    r,i,v,d,w,n=l.split()
    if int(i): x=R[r][int(i)]; x[0]+=int(w)/int(d); x[1]+=int(n)/int(d)*1e9
lo,hi=min(R['hub'])+skip,max(R['hub'])-tail; k=len(V)
for r,d in sorted(R.items()):
    rounds=[{i%k:d[i] for i in range(a,a+k)} for a in range(lo,hi-k+2,k) if all(i in d for i in range(a,a+k))]
    for j,v in enumerate(V):
        q=[x[j][0]/x[0][0] for x in rounds]
        print(f'{r[:4]} {v:10} {s.median(x[j][0] for x in rounds):.3f} {100*s.median(q)-100:+.1f}%±{125*s.stdev(q)/len(q)**.5:.1f} it={s.mean(x[j][1] for x in rounds):.0f} n={len(q)}')
