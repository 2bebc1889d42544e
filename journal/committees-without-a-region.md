# Committees that leave out a region

This is a design. Nothing of it is built, no model has attacked it, and its figures are calculated.

## Problem

Without a region, the reference network carries about 35,000/s, and sends each witness byte 129 times ([measurements](time-budget.md)). A prefix with a quarter of its seats absent must be long, because its
quorum assumes that the adversary chose the absent seats after the draw. A lost region is not chosen seat by seat.

## Design

A chunk may name one region whose seats its committee skips. The sequence of draws stays the same. The quorums of that sequence assume that the region has no faulty stake, so a faulty share of 1/3 becomes
(1/3) / (1 - s) for a region with the share s, which must be below 1/3. The yearly bound is divided among the tables, so whoever picks a region may use any knowledge, as with the length. It needs no recorded absence, and applies from a fault's first chunk.

| Present seats without a quarter of the stake | Today's prefixes | Without the region |
|---|---|---|
| 10 spare seats | About 118 | About 94 |
| 5 spare seats | About 101 | About 76 |

With 5 spare seats, the surviving machines would receive as many bytes at 50,000/s as all machines do at a healthy 100,000/s. Today they receive a third more.

## To check

- A change of validators can move validators between regions. The regions must be those of the epoch, which is fixed before its seeds.
- The share of the bound that the regional tables take lengthens healthy committees, by under one seat if it is half.
- The certificate must name the region, and the number of tables must stay small for a genesis with many regions.
