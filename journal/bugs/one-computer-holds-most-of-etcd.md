# One computer can hold most of etcd's members

**Found by** independent testing of agents that share a computer.

**How it showed.** Three computers had three agents each, and were listed computer by computer. So three of etcd's five members ran on the first, and its loss halted the cluster. Nothing had warned of that. No row was lost or wrong.

**Cause.** The members are the first five hosts. They are spread over zones, but not over computers. Release 0.7 does the same.

**Not fixed, and there is no test.** The guide now says to list different computers first. The cure is to spread the members over computers as they are over zones.
