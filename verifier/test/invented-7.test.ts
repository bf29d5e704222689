import { testInventedNetworks } from "./invent/agreement.js";

testInventedNetworks(7);
