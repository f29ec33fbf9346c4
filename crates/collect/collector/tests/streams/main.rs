//! Routers' datagrams through real collectors to real replicas.

mod balanced;
mod copies;
mod declared;
mod export;
mod facts;
mod fragments;
mod links;
mod moves;
mod naps;
mod newcomers;
mod outages;
mod pairs;
mod rates;
mod readings;
mod reflectors;
mod replays;
mod restarts;
mod retirements;
mod returns;
mod rig;
mod samplers;
mod seeded;
mod stand_ins;
mod unequal;
mod upkeep;
mod whole_flows;
