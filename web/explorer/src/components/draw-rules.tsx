import { type DrawRule, filterRules, hasFixedOdds } from '@dervanta/sdk';

import { formatCount } from '../text/format.js';
import { Fact } from './layout.js';
import { HexValue } from './values.js';

/** The facts of the `rules` that restrict a draw's sales. */
export function SaleRuleFacts({ rules }: { rules: DrawRule[] }) {
  const [limit] = filterRules(rules, 'account_limit');
  const [minimum] = filterRules(rules, 'min_ticket_count');
  const [admission] = filterRules(rules, 'admission_key');
  return (
    <>
      {hasFixedOdds(rules) && (
        <Fact label="Fixed odds">
          Unsold tickets take part, and their prizes return to the creator
        </Fact>
      )}
      {limit && (
        <Fact label="Limit">{formatCount(limit.ticketCount, 'ticket')} for each account</Fact>
      )}
      {minimum && (
        <Fact label="Minimum">
          {formatCount(minimum.ticketCount, 'ticket')}, or every buyer is refunded
        </Fact>
      )}
      {admission && (
        <Fact label="Admission key">
          <HexValue hex={admission.publicKey} label="admission key" />
        </Fact>
      )}
    </>
  );
}
