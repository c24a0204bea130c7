# A member voted with a backup that was copied over its data

An independent model tester found it (`store-20`).

## How it showed

After `rsync -a --delete` from a backup, the member and a lagging one elected a leader without a confirmed version.

## Cause

Only the inode number of `data/identity` was checked. `rsync` skips that file, `cp -a` overwrites it in place, and a
restore of `data/etcd` never touches it.

## Fix

Two more checks, in `member/identity.rs`. A symbolic link in etcd's directory must be older than `data/identity`: `cp`
cannot overwrite a link in place. And no log file may have a change time or a creation time after its modification time,
which etcd's writes never cause and every copy that preserves times does. etcd's rename of a new log file and a
recursive `chown` also move the change time; the times of the directories tell them apart.

## Rejected

The inode numbers of etcd's files change in normal operation. A process that renews the identity file would miss the
writes just before a crash.

## Cost

A `chmod` of single log files, or a hard link to one, makes the data count as a copy. That matters only if the other
members have no quorum, and `--trust-disk` overrides it.

## Tests

`store-20`, and `copies_are_recognized_and_changes_of_attributes_are_not` with twelve commands. `store-2` and `store-19`
had used such a copy in place of a snapshot, and now pass `--trust-disk`.
